# The checker

## Problem

At 6,000 cameras the checker must compare 24 Gbit/s of video with the simulator's log before 80 s of retention expires it,
on machines with 1 Gbit/s links. Whether a camera is healthy depends on facts that are known only at run time, such as
which node was the busiest writer, or only after the run, such as when an operator really cut a machine's power.

## Options

| option | why not |
| --- | --- |
| Verify after the run | Needs retention as long as the run: 2.2 TB for 6 minutes. It also never checks reads during a fault. |
| Each shard judges online and sends histograms | Every shard needs every fault's targets and times as they happen. A wrong guess about an external fault wastes the run. |
| One process judges online, shards only verify bytes | The judge needs the frame sequence of each segment anyway, so the shards send the same data, only earlier. |
| **Shards observe online, one pure function judges afterwards** | Chosen. Memory grows with the run, at about 200 bytes per camera-second (an estimate from the struct sizes). |

The pure function is tested without a clock, and a saved run can be judged again after a fix to the checker.

## Frame age at 6,000 cameras

Polling `GET /cameras` every 100 ms fans out to every capture node, and one paused node stalls the poll for all cameras.
Instead each capture node pushes one event per 100 ms with the newest analyzed capture time of all its cameras. The checker
subtracts that from its own clock, so silence makes the age grow. A period without an event is sampled from the previous
event, which overstates the age by up to 100 ms and never understates it.

The same events give each camera's analysis rate (the count of changes) and its owner over time, so fairness and failover
exemptions need no further API.

## Recording lag

A segment event has `acknowledged_at`, but that is the system's own report. The checker uses its receipt time instead, from
whichever of two gateways is first, so that a killed gateway does not look like lag.

## Mistakes

- The first run passed with a frame age of exactly 0. The cluster clock's offset was measured from `GET /status`, whose time
  came from a cached snapshot 493 ms old, and negative ages were clamped. Now the bounds from the status replies must be
  consistent, and an analyzed frame more than 100 ms in the future is a violation.
- A checker that had fallen behind kept reading expired segments, 4 s per timeout, for three minutes after a 90 s run. All
  requests now end 20 s after the run.
- At 6,000 cameras the checker overloaded the system it measured. Unbounded listings collapsed the gateways. With 128 slots,
  a wait longer than the period made a listing due between every two reads. Every segment after the end of the run
  triggered a listing. 800 gap queries at once, each of which asks all 80 record nodes, stalled two gateways for 4 s, and
  the lost segment events read as 5.8 s of lag. The fan-out is the product's and remains.
- A frozen camera's last frame is acknowledged when the freeze ends, after a 20 s retention. That was reported as a lost
  segment, and is now counted as `late_segments`.
- Pausing the checker under an IOPS cap, with a shorter cap, and tolerating one listing without the newest segment were
  both weaker tests. They were reverted.

## Expectations that were corrected

- `packet_loss` may give `camera_stalled`: a one-packet frame vanishes whole.
- After `reject_auth` the camera is healthy only after the login backoff.
- The 5 s in which a gap must show start no earlier than the arrival of the video before it.
