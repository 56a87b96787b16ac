# A camera below 0.33 fps was reported as offline (video 10)

**Found by** the video tester, a model. With a frame every 5 s, two thirds of the polls had a false gap.

**Cause.** The status used a fixed 3 s.

**Fix.** It uses the watchdog's timeout of three frame intervals.

**Cost.** None.

**Tests.** `TestCameraWithAFrameEveryFiveSecondsIsNotOffline`.
