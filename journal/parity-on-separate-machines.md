# Parity on separate machines

## The question, written before the run

Parity is the default, and every run on separate machines had a retention too short for it. An encoder takes 36 MB/s more from the network, and a rack's failure starts a rebuild beside a failover. Do recording lag, alerts and memory stay as they are with two copies?

Loopback hides the cost of those bytes, and one host cannot carry twelve racks at 40 cameras a machine. The loads in question are each machine's own, so a quarter of the full size answers it: 36 machines in twelve racks, with 1,460 cameras.

## The run

`828a421d`, once, with a new seed; 39 core-hours. The retention was 128 s, the shortest that has parity. The three named failures came together, then a machine lost power for 30 s, and a rack for 70 s. The hosts stole 6% of the median machine's time, and 62% at worst.

**It is valid, and P1 to P5 hold.** It verified 9.1 million frames and 13,470 intrusions. 186 GB were encoded and 4.9 GB stayed uncoded, 7.4 GB were rebuilt, and nothing was evicted. A coded byte took **1.23** raw bytes.

| in ms | with parity: median | slowest 1% | [two copies](fourth-run-at-6000-cameras.md), on 148 machines: median | slowest 1% |
| --- | --- | --- | --- | --- |
| Onset to alert | 126 | 261 | 176 | 582 |
| Recording lag | 787 | 1,350 | 890 | 1,606 |
| A segment's end to its acknowledgement | 286 | 579 | 336 | 826 |

The comparison is no experimental control: the other run had older code, more stolen CPU and harsher faults. It shows only that parity adds nothing that stands out. The median machine ran 0.73 cores of calibrated work and 0.53 of other work, and sent 1,400 Mbit/s against 1,270.

Four targets were missed. Alerts under the named failures took up to 807 ms, and the lag 2.25 s; the slowest machine of nearly every phase is the one with 62% stolen. During the rack's failure the slowest 1% of playbacks started after 768 ms (500), but without a fault after 1,190 ms, so that is not from decoding. One process grew by 199 MiB (128).
