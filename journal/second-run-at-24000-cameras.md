# The second run at 24,000 cameras

## The question, written before the run

[The first run](run-at-24000-cameras.md) had saturated hosts, and stopped all control nodes instead of the leader. With a core for each machine, a real election, a planner that moves only a late node's excess and an event group that answers polls from memory,
does one cluster of 592 machines keep P1 to P5? Emulated machines carry no video, and one host verifies only a quarter of these cameras. The smallest set-up that gives each machine its core has four on each of 148 hosts.
