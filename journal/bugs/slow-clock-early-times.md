# A move of a camera with a slow clock repeated a frame

**Found by** the lead developer, a model. The cameras tester's script for an RTP clock that is 20% slow, without sender reports, failed on a host at a load of 76, and passed three times on a quieter one.
The failing run had gaps of a move, 6 s into its sessions.

**Reproduced** with drains, one run each of eight cameras. A drain after 4 s repeated one frame of two cameras. One after 6 s cost four cameras 1.5 to 1.7 s, in a gap. One after 15 s was clean, and so were
drains of clocks that are 2% and 0.1% slow.

**Cause,** by reading. Until the lateness has exceeded 0.5 s for two windows, the frames keep the times of the RTP clock, which are then no upper bounds. The two sessions' copies of a keyframe seem to be different frames.

**Not fixed, and no fix was tried.** In those seconds a slow clock and a queue that grows steadily have the same timestamps and arrivals, and a queue must not move capture times. Only a wider bound for every
session without reports would cover both, and every join depends on that bound.

**Test.** `TestTimeIsAnUpperBoundFromTheStartOfASlowClockWithoutReports` is the expected failure. It asserts the bound, not the join.
