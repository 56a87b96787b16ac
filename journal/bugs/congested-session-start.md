# A congested start is dated late (J46)

**Found by** an audit, by a model: a test's limit of 41 ms had become the product's own stated error.

The limits are restored in `TestCongestedReconnectHasABoundedError`, which is expected to fail. Without sender reports, the worst errors of 50 sessions are 1.9 s
for a camera that starts at its next frame, and 7.7 s for one that starts at its last keyframe.

**Why it is open.** A queue that is full from the start gives the same arrivals as a camera that starts late. The earlier code met the limit by assuming the previous
session's start delay, and dated frames before their capture when that was wrong; capture-time.md has that attempt. Joins need a true upper bound.

**Failed attempt.** A session held its frames until its start delay was within a frame of the previous session's, up to a limit. Times then stay upper bounds. These are the worst errors in
seconds, and the delay of a healthy camera that only answers `PLAY` 1 s later than before:

| limit | starts at its next frame (target 0.04) | at its last keyframe (target 1.04) | delay of the healthy camera |
| --- | --- | --- | --- |
| 3 s | 1.8 | 7.7 | 1 s |
| 10 s | 1.8 | 1.4 | 8 s |
| 20 s | 1.4 | 1.4 | 18 s |

No limit met a target, and the longer ones break the lag limit of 5 s. It was not kept.
