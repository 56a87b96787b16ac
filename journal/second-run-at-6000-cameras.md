# The second run at 6,000 cameras

## The question, written before the run

The [first run](time-at-6000-cameras.md) acknowledged a failed hall's cameras after 12 s at the median. One host with 32 cores shows 4 to 5 s both before and after the
[changes to the failover](hall-failure.md), and cannot carry 30 Gbit/s. So only separate machines can say:

1. Do those changes remove the 12 s? If not, which step of the takeover has them? Each step is now a histogram.
2. Does the planner settle on machines of uneven speed, and do spread clients bring alerts from 1.5 s to their limit?

The smallest cluster that answers this is the first run's: the effect did not appear at any smaller size, and the same layout keeps the two tables comparable. Only the simulators get a third core, since they fell behind.
