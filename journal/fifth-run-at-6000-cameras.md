# The fifth run at 6,000 cameras

## The question, written before the run

In [the fourth run](fourth-run-at-6000-cameras.md), the lag came from machines whose CPU time was stolen, and the other violations from the test's own hosts. The planner now gives such machines no more cameras and moves only their excess,
and buffers take less memory. Does the run pass? The 160 machines are again not chosen by speed. The test's 96 hosts are measured first, and the slowest eight are left out.
