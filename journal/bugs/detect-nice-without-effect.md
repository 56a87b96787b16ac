# `--detect-nice` had no effect on installed nodes

The lead developer, a model, found it while tracing a run of `reconnect-storm.yaml` that was short of CPU (J15). It was not that run's cause.

`faircam start` and systemd give each node a session of its own. With `kernel.sched_autogroup_enabled=1`, the default of Debian and Ubuntu, Linux divides the CPU
between sessions first, and a nice value counts only within one. `faircam bench` and `faircam up` keep all nodes in one session, so no scenario showed it.

| two busy loops on one core, nice 0 and 7 | shares |
| --- | --- |
| one session | 83%, 17% |
| a session each | 50%, 50% |

A detect node that leads its session now also sets its autogroup's nice value. Any other session is shared, and is left alone.
`TestLowerPriorityAppliesOnlyToTheNodesOwnAutogroup` fails without that. Units that an operator gives their own `CPUWeight=` are scheduled by those weights instead.

Cost: on a saturated converged machine, an installed detect node now gets the share that the scenarios have always given it. It was not run under systemd.
