# Leaving a slow record node

## Problem

When one record node's fsync goes from 5 ms to 2 s, the cameras that write to it must keep a recording
lag under 2 s. Its heartbeats stay healthy, so only the writers can see it.

## Options

- **Nodeset.** Each segment goes to any two of 4 to 6 nodes. Leaving a node is a local decision.
  Readers ask the whole nodeset, and a takeover fences all but one of it.
- **Fixed pairs.** Each epoch uses one pair, and leaving a node takes two etcd writes a camera: a new
  epoch and a seal. Readers and takeovers would need only two nodes. Built in the commit "Add fixed
  pairs as an experiment" and removed by the next one. It uses the same slowness detection and
  probes, and cannot hedge.

## Measurement

Real processes: 3 control, 2 capture and 4 record nodes, 80 uneven cameras, passthrough. One 48 s run
has three faults, each on another node: a sudden 2 s fsync for 8 s, a gradual one over 12 s, and a
sudden one for 8 s while every control node is down. The variants ran alternately with seeds 11, 12
and 13. The machine was shared, with a load average of 24 to 295 on 32 cores; seed 13 met the worst of
it, and the runs marked * were invalid.

Worst recording lag in ms. Without a fault it is about 1,200, because a segment lasts 1 s.

| variant | sudden | gradual | sudden, control down |
| --- | --- | --- | --- |
| **nodeset, graylisting and hedging** | 1542, 1461, 1697 | 1548, 1421, 1976 | 1250, 1288, 1955 |
| nodeset, graylisting only | 1588, 1572, 1575* | 1623, 1628, 3376* | 1292, 1268, 2366* |
| nodeset, hedging only | 8834, 7586, 11766* | 10264, 9886, 14855* | 8127, 8062, 12556* |
| nodeset, neither | 10726, 10899, 8116 | 10726, 10899, 9529 | 8090, 8094, 8098 |
| fixed pairs | 1737, 1703, 1680 | 3212, 5137, 5156 | 8570, 8168, 8174 |

The simulation shows the same without noise (`BenchmarkSlowDisk`: 100 cameras, 4 nodes, 250 ms
segments). The figure is the longest wait from a segment's end to its acknowledgement.

| variant | fsync of 1.4 to 2.8 s | fsync of 180 to 360 ms | writes a segment in the second case |
| --- | --- | --- | --- |
| graylisting and hedging | 312 ms | 413 ms | 2.12 |
| graylisting only | 511 ms | 416 ms | 2.01 |
| hedging only | 11,783 ms | 413 ms | 2.12 |
| neither | 11,477 ms | 416 ms | 2.01 |

## Conclusions

- **Graylisting does nearly all the work.** I expected hedging to hold the promise by itself. It
  cannot: with four nodes half of all segments touch the slow one, and the budget covers a tenth.
  Acknowledgements are in order, so one unhedged segment delays the camera anyway.
- **Hedging gains 50 to 200 ms** before the graylist starts, which is within the noise of some runs.
  On a disk that stays just under the graylist threshold it costs 5% more writes and does not improve
  the worst case. It stays on because it is the only help for one stuck write on a link that is not
  slow relative to the others.
- **Fixed pairs are close while control is up and the fault is sudden**, about 200 ms worse. They
  fail the 5 s promise when control is down, and did in two of three gradual runs. I did not trace
  the gradual result. A likely cause is that pairs never move back, so load piles up on fewer nodes.
- The nodeset's price is a takeover that needs all but one member: two members down block it, even
  when neither holds the tail.

The slowness threshold is relative to the other links, so a slowdown of every node graylists none.
With all fsyncs at 0.5 to 1 s the simulation stays under 2.1 writes a segment.

## A run that proves nothing

`slow-disk.yaml` at 600 cameras ran once, while other work kept all 32 cores busy. It was invalid: the
simulator fell behind and a third of the segments expired unread. Lag was 2.4 s in the sudden fault and
16 s later on, and RSS grew by up to 498 MiB. A recovered disk was in use again after 3.0 s each time.

## A lag of 3.6 s at the onset

One run of `slow-disk.yaml` had 3.6 s, another 1.84 s. I suspected the hedge budget or the probes. Six traced runs of the
sudden fault with 600 cameras on an idle 32-core machine showed neither: 21 to 26 hedges, a graylisting after 404 to 448 ms,
and a worst lag of 1.48 to 1.71 s. The two worst lags came when the one physical disk under all eight record nodes
stalled, and seven of them took up to 0.56 s.

If such a stall meets the onset, the stall has spent the hedge budget, and the graylist threshold is three times its
latency. The simulation, with the other disks at 0.3 to 0.6 s, gives a wait of 2.2 s, which with the segment's 1.2 s is close
to 3.6 s. The original run was not traced, so this is an inference.

The real runs below have 100 light cameras, seven disks with 300 ms fsyncs and one that goes from that to 2 s.

| threshold | simulated wait, ms | real worst lag, ms | real writes a segment | real graylistings |
| --- | --- | --- | --- | --- |
| 3 times the median | 2251, 2185, 2284 | 2630, 2730, 2819 | 2.08 to 2.10 | 2 to 4 |
| 2 times | 1673, 1781, 1677 | 2590, 2643, 2650 | 2.10 to 2.14 | 7 to 17 |
| 1.5 times | 1422, 1378, 1318 | 2394, 2406, 2915 | 2.29 to 2.33 | 74 to 76 |
| 3 times, and hedges only above twice the median | 2125, 1955, 2241 | | | |

I committed 1.5 on the simulation's figures, which showed no cost. With real group commits, equally slow disks then
flapped in and out of the graylist. Six runs beside other load (3.2 to 3.7 s at 3 times, 3.0 to 4.2 s at 1.5) and 18 on
saturated cores (3 to 40 s at any factor) decided nothing. No threshold holds 2 s while every disk takes 0.5 s.

The change to 2 also raised the limit of `TestSlowDiskIsLeftEarlyWhileTheOthersAreLoaded` from 1.6 to 2 s, since it then gave
1.65 s. The limit is restored, and the factor is now **1.8**, the only further value tried. One run of `slow-disk.yaml --cameras 80`
met every target, with 1.49 s of lag.

Its cost while all disks are slow, from the capture nodes' `faircam_replication_events_total` over 27 s: 100 light cameras, two
capture nodes, and eight record nodes with 300 ms fsyncs on tmpfs. The factors ran alternately on 6 cores with seeds 21, 22 and 23.

| factor | writes a segment | extra writes | graylistings | worst lag, ms |
| --- | --- | --- | --- | --- |
| 2 | 2.16, 2.26, 2.25 | 8 to 13% | 20, 30, 37 | 2060, 2500, 2058 |
| **1.8** | 2.44, 2.32, 2.40 | 16 to 22% | 99, 68, 86 | 2044, 2060, 2059 |
| 1.5 | 2.36, 2.40, 2.37 | 18 to 20% | 121, 145, 145 | 2054, 2060, 2288 |

So 1.8 costs as much as 1.5, and about 7% more writes than 2. The likely cause is that a group commit makes a write wait for one to
two fsyncs, so any factor under 2 graylists equal disks. The simulation has no group commit and does not show it.

## A link without bandwidth

A link's delay was the age of its oldest write in flight. When the network is the limit, few writes are in flight and the
rest wait in the scheduler, so the link was never graylisted, and a bound on the kernel's queue hides it further. The
delay now counts from the queueing. In the simulation, with two of six links at two thirds of the bandwidth that they need,
the longest wait in 6 s fell from 3.4 s to 0.55 s. With all six links congested, writes a segment fell from 2.20 to 2.13, and
the longest wait in 9 s rose from 4.7 to 5.4 s.
