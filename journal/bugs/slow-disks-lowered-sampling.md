# Saturated disks lowered sampling on idle machines

**Found by** a comparison whose clusters together overloaded one disk. With two thirds of the CPUs idle, the p99 from capture to alert was 168 to 186 ms in all 15 runs, against 14 to 20 ms at `bb87e2b`.
That is the 150 ms for which a node that is short of CPU lets its frames wait.

**Cause,** inferred from that figure and from the probe's readings. Shedding needs late recording and a CPU wait above 1.5 ms. The threshold assumed 0.5 ms on an idle machine, but with the capture process's timer slack the probe reads 1.1 to 1.3 ms.
On one thread it also waits for the tick's other work, and for disk calls that hold the thread.

**Fix.** While the governor keeps the process on one thread, it has found that every round ends within 20 ms. Shorter waits then count as idle. A quota's throttling is longer, and counts as before.
Subtracting the slack was rejected: a reconnect storm reads only 2 to 3 ms.

**Test.** `TestOwnWorkOnOneThreadIsNoContention`. The overloaded comparison was not repeated.
