# A machine that lost the cameras' network kept some cameras and blamed others

**Found by** the history tester, a model. Cameras that send nothing before a keyframe stayed unrecorded for over 60 s, and the gaps of those that
moved were `camera_unreachable`.

**Cause.** A trial ended after 3 s without frames. A former owner that stopped before its next tick took itself for recovered, and confirmed the
camera's fault.

**Fix.** A trial waits up to 65 s while the camera accepts the candidate's sessions in silence, unless it does the same to the owner. A former owner
confirms a gap only if it has received a frame since, and blames itself if its successor got the very next keyframe.

**Cost.** Such a trial holds its second session longer.

**Tests.** `TestTrialWaitsForACameraThatSendsNothingBeforeItsKeyframe` and `TestOwnerThatNeverRecoveredDoesNotBlameItsCamera`.
