# An outage is listed as a discontinuity after a drain

**Found by** the upgrade tester, a model. The cameras' port was closed and their owner drained 5 s later. From then until their return, 4 of 4 moved cameras had `discontinuity`. `050efbe` has it too.

**Cause,** from reading. A node takes a refusal for a session limit while another node may have the session, even if that node reports the camera as offline.

**Open,** under `camera-fault-blamed-on-cluster`. No fix was tried.

**Test.** `TestOutageKeepsItsCauseAcrossADrain` is expected to fail with the drain, and passes without it.
