# A drain left cameras on a node that cannot reach them

**Found by** reading the planner, and reproduced in its simulation: no camera of the drained node was recorded again.

**Cause.** A firewall that refuses connections looks like a camera that allows one session, so the drain moved the camera without a successful trial. A drained
node was no candidate for the way back. With dropped packets the drain only waits, and loses nothing.

**Fix.** A camera that still refuses its new owner 3 s after such a move is offered to its previous one. If that wins, the drain tries again after 30 s, doubling up
to an hour. Treating a refused connection as no limit of sessions was rejected: a camera that closes its port while it has a session could never be drained.

**Cost.** Each attempt loses about 5 s, and a drain can look finished for that long.

**Test.** `TestDrainWhoseOnlySuccessorCannotReachTheCamerasKeepsRecording`.
