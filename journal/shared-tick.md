# One tick for a process's reads and timers

**Problem.** A converged machine with 40 cameras took 7.1 to 8.0 ms of CPU for each camera-second at `bb87e2b`, with 115 context switches and
250 system calls. The necessary work is 0.6 ms. Waking an idle Go process costs 89 to 121 µs on these VMs, as much as encrypting a second of video, while
a system call costs 0.2 µs. Sampled frames were read on a 4 ms tick, every timer had a phase of its own, and every message woke its receiver.
[recording-cpu.md](recording-cpu.md#the-converged-machine) has each change's gain and the method.

**Decision.** `base/tick` defines instants 24.25 ms apart. Nothing drives them: a caller rounds its ordinary timer to one, so a tick without work wakes nothing.

| work | period in ticks |
| --- | --- |
| A sampled frame that is due or late; detection timeouts; a record node's answers | 1 |
| Requests at a record node; its commits; the sender's timeouts; the check for a burst | 2 |
| Main streams | 4 or 8 |
| Everything slower | Its period, rounded down |

A 48.5 ms tick saved another 6 to 10% in prototypes, and was rejected because it adds up to 44 ms to an alert. This one adds 11 ms to the median and 24 ms
to the 99th percentile, which uses up the 25 ms that were allowed.

## Camera sockets

A late frame used to be awaited in the network poller, and so was one in 16 for the sake of the clock estimate. Each such wait was a wakeup, two `setsockopt`
calls and a detection batch of one frame. Both now poll at ticks. The early read stays, one tick ahead, since reads that only follow the estimated capture
times can never show that those are too late.

## Messages between nodes

The plan was one message for each peer and tick, with segments, confirmations and announcements together, in a new protocol. Arithmetic changed it. A machine
finishes 4 segments in a main-stream tick and spreads them over 24 peers, so such a message would nearly always hold one item. Sending costs about 18 µs, and the
wakeup at the other end five times that. So the bytes on the wire are unchanged, and the *receiver* waits: `SO_RCVLOWAT` keeps the write lane from waking the
process, and a read deadline at the next tick ends the wait. That needs no cluster version, and DRR still orders what is sent.

- Linux wakes the reader early at 2 MiB or when the receive window closes, so a backlog is read at full speed.
- A client without an unanswered call does not poll. With 24 peers, polling would cost about what the change saves.
- It adds 50 ms to the median recording lag. Reading requests at every fourth tick would halve the commits too, but by arithmetic adds up to 170 ms.
- Not done: holding announcements for the next segment to the same peer. It would save at most 25 µs a camera-second, for 50 ms more lag.

## Commits and detection batches

The commit interval and the 500 µs dispatch delay each woke the process between ticks. The interval is now rounded down to ticks. On one thread, the dispatcher
yields to the run queue instead of sleeping. With several threads a yield returns at once and would split the batch, so it still sleeps there.

**A wrong first version** made every commit wait for the next tick. A write to an idle disk then no longer started at once, and the disk fault tests failed. The
writer now only yields before a commit.

## The runtime's monitor thread

Afterwards half of the remaining context switches were the monitor thread, which sleeps for 20 µs plus the timer slack while any goroutine runs.

| timer slack | µs per camera-second, two rounds | context switches |
| --- | --- | --- |
| 0.5 ms | 3,094, 3,085 | 19 |
| 1 ms | 2,981, 2,985 | 15 |
| **2 ms** | 2,973, 2,824 | 13 |
| 4 ms | 2,852, 2,786 | 10 |

The monitor also takes the processor back from a blocking disk call, so on one thread a commit stalls the process for up to twice the slack. Hence 2 ms, and only for
capture and detect processes: by arithmetic, it would limit a dedicated record node with four cores to about 1,300 blocking reads a second. A slack for that one thread would be better, but setting another thread's needs `CAP_SYS_NICE`.

## Calls at ticks

gRPC took 370 of a converged machine's 3,450 µs for a camera-second, with the stack growth of its handlers, and most calls were copies of alerts' positions. `rpc.Method.CallAtTicks` sends one frame each way on a connection of its own,
which both ends read at ticks, and within a process through memory. The caller writes and reads itself, so there is no multiplexing and no goroutine. Only exchanges that read nothing use it: a copy is in the holder's socket
when its sender dies, whereas a new lane waits for a read. In later profiles gRPC takes 185 µs and these calls 100. The write lane of replication could have carried them without a connection, but would have tied the event log to the video log.

**Failed: one poller for all sockets.** Most reads at a tick find nothing, so one goroutine asked each socket for its unread bytes and woke only the readers that had some. With eight machines the readers saved 50 µs and the poller
took 38. With ten it was 7 to 10% worse, and lag rose by 18 ms, presumably because the readers now ran after the disk's writer and missed its commit.

## The probe of the CPU wait

The 2 ms of timer slack and the [probe](cpu-shortage.md) were each tuned without the other. See [the bug](bugs/slow-disks-lowered-sampling.md).
