# A camera that allows one session loses video at each move (J24)

**Found by** the simulation of owner changes. Rebalancing never moves such a camera; a drain and a restart must.

**Cause.** Nobody receives the frames between the two sessions, and the new one is decodable only from a keyframe. Unless the camera sends its last GOP again, no
move can be without loss: a session ends with its connection, and a frame that is captured during the successor's handshake is sent to nobody.

**Failed attempt.** The owner closed its session 250 to 400 ms before the predicted keyframe. These are the mean lost frames of 8 drains with a GOP of 100 frames:

| camera | time to connect | today | attempt |
| --- | --- | --- | --- |
| waits for its next keyframe | 30 ms | 52 | 7 |
| | 400 ms | 65 | 32 |
| sends its last GOP | 30 ms | 0 | 0 |
| | 400 ms | 0 | 5 |

Every drain of the first kind still had a gap, and 6 of 8 of the last got one that they do not have today. The successor would also be refused for a whole GOP, which
counts as the camera's fault after 3 s. It was not kept.

**Fixed on the way,** found by `joins.yaml` with a stricter checker: the successor fenced at once, so the last segment arrived as an import up to 6.3 s late. It now waits up to
1.4 s for the predecessor to finish (`TestSingleSessionCamerasLastSegmentIsStoredBeforeTheFence`).

**Test.** `TestDrainOfACameraThatAllowsOneSessionLosesNoFrame` is expected to fail (`one-session-camera-moves`).
