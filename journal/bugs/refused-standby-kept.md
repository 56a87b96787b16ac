# A critical camera kept a standby that a firewall refused

**Found by** the history tester, a model. The next failover had a gap of 2 s, although a third node could receive the camera.

**Cause.** The planner took every refusal for a limit of sessions, which no other standby would overcome.

**Fix.** It tries another node, as for a late standby. These trials have their own backoff, so that a camera with one session does not delay the trials of its owner.

**Cost.** Such a camera refuses a third node for 3 s, at intervals that grow to 5 minutes. [A notice](standby-without-video.md) names a standby without video.

**Test.** `TestRefusedStandbyIsReplacedUnlessTheCameraAllowsOneSession`.
