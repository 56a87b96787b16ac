# Offline cameras kept their neighbors, and one-session cameras, at an owner without video

**Found by** the history tester, a model, in three forms:

1. With 3 of a site's 12 cameras switched off, a fourth stayed on an owner that had lost its route, and lost all 30 s.
2. Of 24 `critical` cameras that allow one session, 18 were never recorded, because their standbys had won the session. `050efbe` passes, so one of our fixes exposed this.
3. After a drain, 2 of those 24 stayed unrecorded.

**Cause.** The planner starts no trial while a tenth of the site is late at other nodes, to spare a congested uplink. Offline cameras counted as late until a lost trial showed that they
were at fault, and they blocked each other's trials. In form 3, the trials that offer a camera back to the drained node occupied it and extended its backoff.

**Fix.** A camera without video for 5 s is no evidence against its site. Such cameras are tried after all others, with the budget that is left. A standby that receives a camera
to which the owner has no session gets a trial at once, which replaces any other: it opens no session.

The tester also saw in the code that an outage's lost trials leave a backoff of up to 5 minutes, which delays a move after the camera has returned. Its return now clears that.

Comparing the times at which the outages began was rejected unbuilt. After a cold start they are all equal, so an unreachable camera would have stayed blocked.

**Tests.** `planner/offline_test.go`; all three failed before. The second first passed without the fix, because staggered heartbeats let one node's trials start. The tester's scripts pass.
Form 1 depends on the heartbeats' phases: its script failed 3 of 4 runs before the fix, and 0 of 4 after it. Three earlier runs of two variants had not reproduced it.

**Cost.** The simulated outages of many cameras run up to 7% more trials, with the same losses and lags. One of three real drains had a lag of 5.9 s, when the trial still waited for
the standby's keyframe; without that wait, two runs had 2.8 and 3.5 s.
