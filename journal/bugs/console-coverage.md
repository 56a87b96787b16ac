# Coverage was wrong

Console 20, 21 and 26, found by the console tester, a model. Cameras outside their schedule counted as watched, a stopped and disarmed one
was subtracted twice, and labels were 5 minutes old. "No camera is watched" showed while `motion` cameras alerted. A mistyped password gave
no warning.

**Cause.** The console derived these from counts and node states that do not determine them.

**Fix.** The gateway counts `watched` for each camera, and lists those outside a schedule or with pending credentials. `cameras_etag` tells
the console to reload its directory. The banner requires that no camera is analyzed. A probe's result ends with any change of the
connection's fields. The alert filter for a camera ignores its present site.

**Test.** `TestCoverageCountsEachUnwatchedCameraOnce`, `web/src/state/cluster.test.ts`, and two tests of `web/e2e/administration.test.ts`.

**Cost.** One SHA-256 for each camera in each shared pass over the cameras. Each console reloads the directory after an edit, at most every
5 s.
