# A drain was blamed on a camera that refused the standby

**Found by** the capture tester, a model. The gap of a `critical` camera that allows one session was `camera_unreachable`.

**Cause.** Another node's session excused a refusal for every role except the standby, which kept the cause when it became the owner.

**Fix.** The standby is no exception, and a refusal replaces an earlier cause once the owner has stored later video. That alone made a crash a `discontinuity` on real
processes, so the refusal's gap now gets the cause of the takeover. The simulated camera's refusals now pass through the product's classification.

**Tests.** `TestRefusedStandbyDoesNotBlameTheCameraForItsTakeover`.
