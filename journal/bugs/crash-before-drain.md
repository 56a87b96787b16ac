# A crash just before a drain was blamed on the camera

**Found by** the history tester, a model. After a capture node was killed, restarted and drained, 4 of 8 moved cameras had their whole gap as `camera_stalled`.

**Cause.** The successor polls the owner, and took one that had received nothing yet for one whose camera is silent.

**Fix.** An owner without video counts as a witness only if it reports a cause.

**Test.** `TestCrashBeforeADrainIsNotBlamedOnTheCamera`.
