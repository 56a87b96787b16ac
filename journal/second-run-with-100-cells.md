# The second run with 100 cells

## The question, written before the run

In [the first run](run-with-100-cells.md), two cells shared a host, and 12 cells on starved hosts broke the promises. With a host for each cell, a planner that no longer moves cameras between equally starved machines, and clients that
try dead gateways in parallel, is the run valid, and does the hub stay within 200 ms of its cells? One host carries about 15 cells. A cell needs 1.9 cores and hosts lose up to 60%, so each gets 6.
