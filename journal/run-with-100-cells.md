# 24,000 cameras in 100 cells

## The question, written before the run

Do 100 real cells keep every promise, and does the hub get every alert, while 40 are cut off and a centre is lost during a wave of intrusions (`scenarios/metro-cells.yaml`)?
The hub has met at most 25 real cells, and never 40 backlogs at once with half of its machines gone.

A cell with its simulator and checker costs 1.75 cores, so one host carries about 15. Three cells saturate a slow host of 8 cores, as hosts did in [the run of one cluster](run-at-24000-cameras.md).
So the smallest set-up that answers it has two cells on each of 50 hosts, five hub machines and a coordinator: 440 cores.
