# A move of a camera with a slow clock repeated a frame

**Found by** the lead developer, a model. The cameras tester's script for an RTP clock that is 20% slow, without sender reports, failed on a host at a load of 76, and passed three times on a quieter one.
The failing run had gaps of a move, 6 s into its sessions.

**Reproduced** with drains, one run each of eight cameras. A drain after 4 s repeated one frame of two cameras. One after 6 s cost four cameras 1.5 to 1.7 s, in a gap. One after 15 s was clean, and so were
drains of clocks that are 2% and 0.1% slow.

**Cause,** by reading. Until the lateness has exceeded 0.5 s for two windows, the frames keep the times of the RTP clock, which are then no upper bounds. The two sessions' copies of a keyframe seem to be different frames.

**Why it was left at first.** In those seconds a slow clock and a queue that grows steadily have the same timestamps and arrivals, and a queue must not move capture times. Only a wider bound for every
session without reports would cover both, and every join depends on that bound.

**Test.** `TestTimeIsAnUpperBoundFromTheStartOfASlowClockWithoutReports` is the expected failure. It asserts the bound, not the join.

**Fix.** The failing runs were moves for lateness: on a host at a load of 50, four of eight cameras lost 23 to 31 frames at 6 s. From the second window on, a lateness of 100 ms that grows in proportion to
the session's age now means that the clock may be slow. Three things follow:

- Without reports, the session does not count as late, since any other one would become as late. The script then recorded all eight cameras.
- Unless reports agree with the clock, its lower bounds are 2 s lower. That covers a predecessor's early times in a join, and only such sessions pay for it.
- Without reports, its frames are dated by their arrival. The first two steps alone failed at 10% slow, where a successor needs over 3 s to notice and its predecessor was 0.8 s early.

With a drain after 4 s of a clock that is 20% slow and sends reports, all four moved cameras lost 6 frames before, and none afterwards (one run each).
The first two seconds of a session are still dated early.

**Cost.** A session without reports whose queue grows from its start looks the same, and is dated late sooner, within its time error. `joins.yaml`, seeds 1 and 2, had 6 and 11 such
segments before and 2 and 13 afterwards. Of the first three in each run, the worst was 1.5 s late before and 3.3 s afterwards.
