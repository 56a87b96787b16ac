# A drain left cameras on a node that cannot reach them

**Found by** the history tester, a model. The drain reported success, and the cameras were never recorded again.

**Cause.** A drain moves a camera without a won trial if it refuses the candidate, as one with a single session does, or if it is late at its owner too. A firewall
that refuses connections gives the first, and one that drops packets gives the second during any short outage. A drained node was no candidate for the way back.

**Fix.** After such a move the camera is offered to its previous owner, until one of the two receives it. If it returns, the drain tries again after 30 s, doubling
up to an hour. The drain waits for the first offer. A candidate that failed while the owner was timely gets no late camera. The first version covered only refusals.
Treating a refused connection as no limit of sessions was rejected: a camera that closes its port while it has a session could never be drained.

**Cost.** Each attempt loses 3 to 5 s. A drain with a one-session or offline camera takes 3 to 6 s longer. A new control leader forgets the previous owner.

**Test.** `TestDrainWhoseOnlySuccessorCannotReachTheCamerasKeepsRecording`.
