# An outage is listed as a discontinuity after a drain

**Found by** the upgrade tester, a model. The cameras' port was closed and their owner drained 5 s later. From then until their return, 4 of 4 moved cameras had `discontinuity`. `050efbe` has it too.

**Cause,** from reading. A node takes a refusal for a session limit while another node may have the session, even if that node reports the camera as offline.

**Fix.** After a planned move, a refusal is the camera's if the former owner reported it as unreachable at the move and neither node has had video since.

**A first attempt** had only that rule, and its test failed in some runs: the former owner can stop before the first poll. A log that ended over 3 s before the move is then the evidence.

**Cost.** If a drained node was alone in not reaching a camera that still holds its only session, the successor's wait is blamed on the camera too.

**Test.** `TestOutageKeepsItsCauseAcrossADrain`. In the tester's script, no camera had a wrong cause in two drains.
