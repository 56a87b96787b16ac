# A congested start is dated late (J46)

**Found by** an audit, by a model: a test's limit of 41 ms had become the product's own stated error.

The limits are restored in `TestCongestedReconnectHasABoundedError`, which is expected to fail. Without sender reports, the worst errors of 50 sessions are 1.9 s
for a camera that starts at its next frame, and 7.7 s for one that starts at its last keyframe.

**Why it is open.** A queue that is full from the start gives the same arrivals as a camera that starts late. The earlier code met the limit by assuming the previous
session's start delay, and dated frames before their capture when that was wrong; capture-time.md has that attempt. Joins need a true upper bound.
