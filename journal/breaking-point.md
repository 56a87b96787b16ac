# The load that breaks a converged machine

## The question, written before the run

At 6,000 cameras a machine of 5 cores has 40 cameras, and 60 after a hall's failure. With more, which resource breaks which promise first, and does admission refuse that load before?

One host cannot say: loopback hides the kernel's work for packets, which is a third of a machine's CPU time in the large runs. Control and the gateways used under a core each at 6,000 cameras, so the limit is a machine's own,
and a few machines show it. The run has nine of the same kind, with 40 to 130 cameras each. They declare a 10 Gbit/s link, so that admission must find the limit of their CPUs by itself.

## The run

`07eb8a8a`, one run of 50 s for each load, with a reconnect storm, a slow disk, stalled feeds and a slow detector; 27 core-hours. The retention was 40 s, and 25 s from 110 cameras on, because admission first refused for `disk_space`.

| cameras a machine | busiest machine | samples/s | worst alert, ms | worst lag, ms | `encoder_cpu` reserved | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 40 | 46% | 4.8 | 360 | 1,712 | | passes |
| 60 | 59% | 4.8 | 371 | 1,791 | | passes |
| 75 | 75% | 4.8 | 430 | 2,306 | | passes |
| 90 | 83% | 4.8 | 1,012 | 2,013 | | one wrong gap cause |
| 110 | 85% | 4.8 | 488 | 1,936 | 56% | passes |
| 130 | 85% | 4.3 | 1,099 | 2,332 | 66% | passes |
| 150 | 84% | 3.1 | 7,091 | 32,411 | 77% | fails |

The samples are a mean over all cameras, also those that had vanished. **CPU is the first resource to run short, at about 110 cameras, and sampling gives way first,** as P5 says.

The failure at 150 is not the machines'. Every violation that the report names is on one of the seven simulators, whose host had 67% of its time stolen. So this run shows that a machine carries 3.25 times the reference load, and not where it breaks.
At 90 cameras admission waited 62 s while the record nodes measured whether their disks sustain more.
