# One failed start moved every camera to ffmpeg

A lead of the alerts tester, a model. A companion that was killed while starting left the node on one ffmpeg process a camera.

**Cause.** Every start error counted as a missing program.

**Fix.** Any other error gets three attempts.

**Cost.** A companion that hangs at every start delays the fallback three times as long.

**Tests.** `TestCompanionThatDiesWhileStartingIsStartedAgain`.
