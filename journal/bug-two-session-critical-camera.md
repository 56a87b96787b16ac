# A critical camera with two sessions in total gets only one of its streams (open)

**Found by** the upgrade tester, a model, on real processes, with a proxy that answers a camera's third SETUP with 453. After admission or a reboot, 1 to 4 of 24 cameras
had two main sessions and no alerts, and 2 to 5 had two substream sessions and no recording. Neither changed in 28 s. `050efbe` has the bug too. With normal
priority or three sessions, all 24 worked.

**Cause.** The owner and the standby each dial both streams, and the first two sessions win. A standby closes only its substream session, and only for the owner's
substream. Nothing frees a session of one stream for the other.

**No fix was tried yet.**

**Test:** `TestCriticalCameraWithTwoSessionsInTotalGetsBothStreams`, expected to fail as `two-session-critical-camera`. Its proxy decides the race, once for each stream.
