# CPU of the recording path

**Problem.** `717eac7` recorded 2.2 times as many cameras per core as default MediaMTX, and the target is 3. The result is 3.3
at 1,000 cameras ([docs/performance.md](../docs/performance.md)).

**Wrong guess.** [Wakeups](wakeups.md) were 22% at 100 cameras, so one reader loop for all sockets looked necessary. At 400
cameras the scheduler is 11%, and `GOMAXPROCS=1`, which removes the thread handoffs, gained 2% in one run. Sending cost more.

## Profile and roofline

Percent of a core in capture and record nodes: medians of three alternating `perf` profiles of `faircam compare --cameras
400 --cpus 4` on a busy Zen 5 VM. Video went to tmpfs, whose copy is left out. The floor is 200 MB/s through each necessary
pass at its speed in a microbenchmark; the copies assume 10 GB/s.

| part | `717eac7` | `9855014` | floor |
| --- | --- | --- | --- |
| Encryption | 9.7 | 9.0 | 6 to 10 |
| Two tag checks | 4.3 | 6.1 | 4 |
| Four CRC32C passes | 11.7 | 11.0 | 4 |
| Copies in user space | 6.9 | 9.0 | 2 |
| TCP receive, three times | 17.7 | 14.1 | 6 |
| TCP send | 23.0 | 9.8 | 0 |
| Scheduler and monitor thread | 15.1 | 10.5 | 0 |
| RTP parsing and timing | 10.6 | 9.1 | |
| Messages, allocation, collection, system call entry and the rest | 30 | 25 | |
| Total, each run | 118, 148, 129 | 105, 100, 103 | about 24 |

The first six rows are now 57%. Other tenants move a run by up to 25%, which hid the single changes in alternating runs.
Running the variants at the same time on the same four CPUs gives them the same noise. These are the cores of capture and
record nodes at 220 cameras, about 0.2 for tmpfs included:

| removed from `9855014` | with | without | gain |
| --- | --- | --- | --- |
| `vmsplice` | 0.81, 0.91, 0.89 | 0.86, 0.97, 0.93 | 4 to 6% |
| Huge pages | the same | 0.86, 0.95, 0.94 | 4 to 7% |
| Reno on loopback | 1.16, 0.83, 0.67 | 1.20, 0.94, 0.68 | 2 to 12% |
| Everything since `717eac7` | the same | 1.01, 0.97, 0.77 | −14%, 14%, 14% |

The round that lost is unexplained. Only the record nodes of the two versions with huge pages were slow, and a first touch
of memory costs up to 3 ms per MB on these VMs.

## What was kept

- **Sending by reference.** `MSG_ZEROCOPY` was not tried, since Linux copies for loopback anyway. `vmsplice` first seemed
  to gain nothing: with 4 KiB pages and BBR, pinning and pacing took what the copy had. The kernel may read the pages after
  a failed connection has released them, which would put another segment's plaintext on the network. Waiting for the
  response does not cover a queued retransmission, so ciphertext has its own pool, whose pages are unmapped before the
  heap reuses them. That pool costs 45 MB at 400 cameras.
- **Huge pages** had been [rejected](buffer-memory.md) on a series that could not resolve 5%.
- **Reno on loopback.** These kernels default to BBR, which sets a timer for each packet. Selecting CUBIC after the handshake
  gained less than selecting Reno before it. The gain applies only to nodes on one machine with BBR. Connections between
  machines keep the operator's algorithm, and with BBR they presumably pay this cost.
- **Skipping every second read** inside a segment. Capture CPU ÷ record CPU went from 2.11, 1.89 and 1.97 to 1.96, 1.77 and
  1.88. The frame that ends a segment is read as early as before. Every third tick gained about the same in one run.
- **A cache of segment keys.** Derivation was 1.4% of a core in record nodes; whole runs do not resolve it.

## What was not

- `klauspost/crc32` 1.3.0 ran at the standard library's speed; its AVX-512 path for CRC32C is disabled.
- A hand-written codec for replication messages would save at most the 3.4% that CBOR takes.
- Dropping a CRC pass would leave a window in which a memory error gets a valid tag, or change the volume format.

## Tails

With these changes (`09b4000`), on 6 cores, `failover.yaml --cameras 60` met every target. `slow-disk.yaml --cameras 100`
passed with a lag p99 and maximum of 1,190 and 1,513 ms, against 1,190 and 1,501 before. RSS grew by 40 MiB instead of 25,
because an abandoned write now keeps its buffer until the answer. That run missed the frame age target once (1,063 ms), in
its first seconds, when another job may have used the same cores.

## The wait before verification

`faircam compare` first stopped the cameras 2 s after the measurement. At 1 GB/s on one disk the last segments were not yet
acknowledged then, and `ef24b53` waited for up to 10 s instead. That accepted a lag of twice the promised 5 s, with work left outside the
measurement, while MediaMTX still had 2 s. The 2 s are restored, and a disk slower than the cameras fails the run again.

All six runs of that form passed, at `1faf295` on an idle 32-vCPU AMD EPYC VM. They omit MediaMTX, whose wait never changed.

| case | cameras per core |
| --- | --- |
| 1,000 cameras, directly on tmpfs | 166, 428, 456 |
| 300 cameras that write single packets, on the virtual disk | 465, 490, 459 |

The first row does not compare with runs on a block device: the record nodes took 1.1 cores instead of 0.6, and 4.4 in the VM's first
run, presumably because they allocate and fill the tmpfs pages themselves.

## Removing what was not plain Go

The assembly was own cryptography, `vmsplice` depended on the allocator, Reno helped only nodes on one machine, and the race tests
never ran the raw system calls. Each removal is one commit. The eight builds ran at the same time, each on its own two CPUs of an idle
32-vCPU AMD EPYC VM, with `faircam compare --cameras 200 --duration 12s` on tmpfs. The CPUs rotated between rounds. A first round, on
memory that the VM had never touched, gave 135 to 151 and three failed runs, and is left out.

| removed | cameras per core in five rounds | median | cost by itself |
| --- | --- | --- | --- |
| nothing (`e315d2c`) | 397, 417, 414, 389, 394 | 397 | |
| GHASH assembly | 369, 386, 383, 353, 358 | 369 | 7% |
| `vmsplice` | 354, 356, 347, 346, 348 | 348 | 6% |
| Reno on loopback | 332, 329, 339, 316, 321 | 329 | 5% |
| Re-execution for timer slack, which the launcher and the unit now set | 353, 339, 362, 323, 320 | 339 | none |
| Huge pages | 338, 353, 340, 317, 322 | 338 | none resolved |
| Raw system calls | 322, 333, 321, 317, 322 | 322 | 5% |
| (added: joins, live view and the rest up to `2a5814e`) | 319, 311, 310, 282, 283 | 310 | 4% |

Huge pages and the raw calls were to stay only for 5% between separate machines. Neither exceeded that on loopback, where there is
no network to dilute it, so they were not measured between machines.

Afterwards, at 300 cameras on a disk, a record node spent 30% of its CPU decrypting each copy to check its tag, and 15% in the
kernel's context switches. A capture node spent 26% sending, 12% encrypting, 9% copying, 8% reading cameras and 6% on CRC32C.

## A keyed hash instead of a decryption

The writer now hashes the ciphertext with HighwayHash under a random key, and sends key and hash under TLS. A record node checks
that: 6.6 GB/s against 3.0 for `Open`, on a busy machine. A CRC of the ciphertext would be cheaper, but whoever can change packets
can preserve it, and the copy would be acknowledged and unreadable. GMAC from the standard library had saved only a quarter
([encrypt-once.md](encrypt-once.md)). A request without the hash, as from the first release, is still decrypted.

| 300 cameras on a disk, alternating | cameras per core | median | record nodes' cores |
| --- | --- | --- | --- |
| before | 304, 267, 273, 280 | 277 | 0.41 to 0.47 |
| with the hash | 299, 314, 313, 290 | 306 | 0.35 to 0.37 |

That wins back 11% of the 22% that the removals and the new features cost. Twice tuned MediaMTX is about 490 cameras per core, or
0.61 cores for these 300 against 0.98. Encryption, the hashes, the checksums and the kernel's three receives and two sends take about
half of what is left, and context switches a fifth, so no single further change reaches it.

## Between machines

Profiles of 12 s on a converged VM with 40 cameras (`4ed5d03`). Capture used 0.46 cores, of which 0.28 were calibrated work. Of the rest, system
calls took 23% and the scheduler 22%; encryption, hash and checksum together 7%. Record used 0.18 cores: 30% in system calls, 17% in the scheduler, 6% on
hash and checksum. So on small machines the cost is per message, not per byte. Batching control messages is the untried step.
At 6,000 cameras capture and record used 11.8 cores per 1,000 without the calibrated work.

## Where the difference from the first release is

Samples at 3 kHz during 6 s of 300 cameras, one profile each on a busy machine. These runs gave 381 and 303 cameras per core.

| part | `62b128f` | `ae6badd` |
| --- | --- | --- |
| **Capture** | 7,340 | 10,010 |
| The kernel zeroes pages for a send and copies into them | under 150 | 1,480 |
| Hash | 0 | 240 |
| Copies in user space; 100 are keyframes for live view | 1,040 | 1,290 |
| Context switches and wakeups | 600 | 810 |
| Encryption and CRC32C; 50 are keyframe hashes for joins | 1,680 | 1,530 |
| **Record** | 5,100 | 6,220 |
| Pinning pages for direct I/O, which were huge pages | 90 | 360 |
| Context switches and wakeups | 780 | 1,100 |
| Receive copy, tag or hash, and CRC32C | 1,680 | 1,650 |

**Wrong guess:** that the new features could be made cheaper. Their per-byte work is 1% of the total. The copying send, the writer's hash
and the small pages are half of the difference, and all three follow from the removals.

Each row below changes `ae6badd`. Two variants ran at a time on an idle 32-vCPU VM. The VM drifted by 10% between runs, as the unaffected
control nodes show, so only the last row is resolved.

| change | cameras per core | decision |
| --- | --- | --- |
| None | 361, 358, 370 | |
| No yield before a segment is sent, to keep it in the cache | 370, 354, 346 | No gain |
| 512 KiB unsent in the kernel instead of 128 | 412, 376, 365 | Longer queue on a slow link |
| That, and 4 MiB in the process instead of 64 KiB | 393, 366, 391 | The same |
| Checksum after the encryption instead of before | 422, 407, 362 | See below |
| That, and one buffer of 9/8 of the previous segment instead of chunks | 389, 398, 363 | 45% less time in copies, yet no gain, and 160 MB more RSS |
| `GOMAXPROCS=1` | 455, 448, 390 | 8 to 10% above the checksum row, which ran in the same minute. A node needs its other cores for bursts and alerts. |

Two builds that run at the same time, and then swap CPUs, resolve about 2%:

| change | without / with, eight pairs | gain |
| --- | --- | --- |
| Checksum after the encryption | 346/347, 355/367, 396/373, 395/411, 401/407, 373/393, 385/387, 412/403 | 0.8%, unresolved |
| `TCP_NOTSENT_LOWAT` lifted during a segment's write | 366/358, 377/384, 409/421, 398/418, 371/374, 403/403, 394/402, 412/423 | 1.7% |

The first stays: capture's CRC32C fell from 850 to 640 samples, and the check now covers a memory error during the encryption. The second (`dafb87d`,
removed by the next commit) saved capture CPU in every pair, 3% on average. But a stalled peer then holds a whole segment in the kernel, and slow
links were not measured with it.

Untried: a `GOMAXPROCS` that follows the load (at most the 10% above, and presumably nothing on a full node), a codec without
reflection (CBOR is 2.6%), and one CRC32C of the ciphertext by the writer instead of one by each record node (1%).

## The converged machine

**Problem.** At `bb87e2b`, a machine with capture, record and detect nodes and 40 cameras took 12 times the 0.6 ms of CPU that a camera-second needs. That limit is the sum
of microbenchmarks: ten socket reads, one copy, one encryption, the hashes, one remote copy, 1 MB of direct I/O, 20 commits and 41 wakeups a second. The target is 0.3 times `bb87e2b`.

**Method.** `faircam compare --recorders faircam --machines N --cameras 40N --writes frame --warm-up 4s --duration 5s`, on a disk, with every frame and intrusion verified. The host was
busy, and alternating runs of one build differed by 15%. So each change ran *at the same time* as its parent, on the same six CPUs, with three or four machines each. Two
builds then agree within about 3%. Figures of different rows are not comparable.

| change | parent / with it, µs per camera-second | gain | context switches |
| --- | --- | --- | --- |
| `findSEIEnd` counts instead of looping over bytes | 8,040 / 7,271; 7,570 / 6,945 | 9% | 113 to 111 |
| [One tick](shared-tick.md) for reads and timers | 7,271 / 6,311; 6,945 / 5,849 | 14% | 76 |
| [One thread](single-thread.md) under light load | 6,311 / 5,848; 5,849 / 5,379 | 8% | 59 |
| [One process](shared-process.md) | 4,872 / 4,188; 5,571 / 4,853 | 13% | 33 |
| The local first copy and local detection | 4,188 / 3,680; 4,853 / 4,547 | 9% | 30 |
| The write lane is read at ticks | 3,974 / 3,791; 3,997 / 3,787; 3,912 / 3,658 | 5% | 23 |
| Commits and dispatch within ticks | 3,791 / 3,625; 3,787 / 3,762; 3,658 / 3,547 | 3% | 21 |
| A timer slack of 2 ms | 3,094 / 2,973; 3,085 / 2,824 | 6% | 13 |
| One pass over each received copy | By the profiles only: hashes and CRC32C took 330 before and 230 after | 3% | |

A third round of the first three rows saturated the shared disk and failed verification in every build. It had the same order: 7,202, 6,816, 5,573 and 5,066.

Together, alternating with `bb87e2b` on an idle host with eight machines on 16 CPUs: 8,449 / 4,035; 9,715 / 3,229; 8,061 / 3,326. That is 0.39 times by the medians, and misses the target.
An earlier series gave 8,100 / 3,465; 7,805 / 3,115; 7,889 / 3,377, when the launcher still gave some shared processes a record node's timer slack.
The rows multiply to 0.48. With main streams alone, on two capture and four record nodes, cameras per core rose from 310 to 440. Bytes dominate there, and 3.5 times MediaMTX would need 1.3 ms
for a camera-second, of which hashes, checksums, encryption and the copies in user space and the kernel already take 0.9.

**One pass.** A record node hashed a body and then computed the CRC32C that its volume stores. The writer now sends that CRC32C. A remote node checks the keyed hash, and
a node in the writer's process the CRC32C. Checking nothing there would save another 1%, but a body that was damaged while it waited in the writer's window would be acknowledged
with one good copy.

### Tried and not kept

| change | result |
| --- | --- |
| Huge pages for the buffer pool | 3,625 / 3,543; 3,762 / 3,640; 3,547 / 3,318, or 4%. A page fault can then compact memory during a storm, and the code depends on the allocator's arenas. |
| Four stream workers in gRPC, against stack growth | 3,573 / 3,497; 3,175 / 3,307: unresolved |
| No copies of the alerts' positions to the event group | 3,573 / 3,307; 3,175 / 3,114. It only bounds the gain of a cheaper transport for them. Fewer copies would repeat alerts after a crash. |
| A start code scan over 16-bit lanes of 64-bit words | 13.1 GB/s against 11.1 for `bytes.Index` on 16 MB, or 0.4% of the total |
| In a standalone probe: `io_uring`; `MSG_ZEROCOPY`; reading into the segment and encrypting in place | 4% better and 8% worse in two layouts; 44% slower on loopback; no gain and 200 MB more RSS |

**Wrong guesses.** CBOR and gRPC were expected to lead, and were 6%: a message's wakeup costs more than its encoding. Batching messages was expected to matter, but
only their wakeups did.

### What is left

One profile of three machines at `a064680`, in µs per camera-second. The process clocks showed 2,541; the difference is time in context switches that the sampler misses.

| part | µs | limit |
| --- | --- | --- |
| Reading camera sockets, with the acknowledgements that it triggers | 145 | 81 |
| Depacketizing, the start code scan, two copies into the segment, its CRC32C, timing and live view | 555 | 21 |
| Encryption; the writer's hash and two CRC32C | 124; 97 | 127; 38 |
| The replicas' hash or CRC32C | 93 | 39 |
| Sending and receiving the remote copy | 207 | 120 |
| Replication messages and their handling, eight a segment | 290 | 9 |
| Disk: pinning pages, submitting, syncing, indexing | 198 | 138 |
| Detection requests, results and tracking | 131 | |
| Events, positions of alerts, heartbeats | 200 | |
| Supervision | 105 | |
| Scheduler, monitor thread, stack growth, garbage collection | 125 | 38 |
| **Sum** | **2,300** | **611** |

No item that can go is above 5%. The limit's microbenchmarks have warm caches, whereas each of these steps runs a few times a tick, after an idle period. The next steps would be
a codec without reflection (about 5%), a framed protocol for the positions of alerts (up to 5%), huge pages (4%) and commits at every fourth tick (3% by the profile).

**The full `reconnect-storm.yaml`** still fails on one host of 32 cores. The worst lag was 5.7, 10.1 and 5.0 s, alternating with 14.5, 8.9 and 8.8 s at `bb87e2b`, and 5.8 s in a later run.
That run averaged 23.3 cores: 10.2 of calibrated work, 5.1 in the simulator, the checker and its gateways, 4.1 in record nodes that write to tmpfs and serve the read-back, and 3.5 of other
work in capture nodes. The late segments were waiting for storage, and the busiest machine's threads waited for a CPU with a mean of 6.9 cores. The storm's own seconds were not profiled.

**Not measured:** the kernel's receive work for camera packets, which loopback charges to the sender. In the simulator's profile it was 280 µs with a write for each frame and
2,120 µs with one for each packet, so without receive offload it could equal everything above.

**Playback** through a gateway is unchanged within the noise: 1.9 to 2.3 GB/s against 1.7 to 2.7 for 32 clients, and 63 ms for one client's 30 s. Gateways take 1.1 to 1.3 CPU seconds
for each GB in both builds, and record nodes 0.6 to 0.8 instead of 0.8 to 1.0.

## The roofline of `compare`

Two capture and four record nodes with 300 main streams, in µs for a camera-second of 500 kB, on a Zen 5 VM. The limit is each necessary step at its best of seven rounds in a microbenchmark. The profile is of `08720e88` on the same host while it was busy, with 3,500 µs
against 2,270 when idle.

| step | passes | limit | profile |
| --- | --- | --- | --- |
| Read the camera's socket five times | 1 | 30 | 118 |
| Parse 357 packets, and copy them into a frame | 1 | 10 | 105 |
| Start code scan | 1 | 26 | 83 |
| Copy into the open segment's chunks, and join them | 2, of which 1 is necessary | 24 | 150 |
| CRC32C: the plaintext, again after the encryption, and the ciphertext | 3 | 61 | 122 |
| AES-GCM | 1 | 105 | 203 |
| HighwayHash, at the writer and two record nodes | 3 | 186 | 235 |
| Send and receive two copies | 4 | 176 | 553 |
| Direct write and `fdatasync` of two copies, 20 commits a second on each node | 0 | 86 | 235 |
| Wakeups: 41 a second in six processes; in the profile, the scheduler and the monitor thread | | 90 | 381 |
| Eight messages, with their TLS and system calls | | 10 | 400 |
| Timing, live view, supervision, the backlog and the index | | | 600 |
| Control, gateway and idle detect nodes | | | 316 |
| **Sum** | | **800** | **3,500** |

The limits of the first two rows and of the messages are estimates. No step has a page fault or uses the page cache. 3.5 times MediaMTX is 1,310 µs on the idle host, or 1.6 times the limit.

**The host explains the gap in the passes.** The same GCM call took 100 µs at best, 150 at the median and 200 to 250 at the 83rd percentile, whether its buffers were cold or warm, separate or the same, and after a sleep or not. The vCPUs share their cores. So keeping a
segment in the cache has little to gain, and the earlier attempts at that were right to find nothing.

| change | without / with, at the same time on the same CPUs | gain |
| --- | --- | --- |
| A write's messages without reflection | 2,580 / 2,408; 2,812 / 2,655 | 6% |
| [Huge pages](huge-pages.md) | 2,408 / 2,307; 2,655 / 2,554 | 4 to 11% |
| [Commits at every fourth tick](commit-interval.md#four-ticks-on-a-lightly-loaded-node), converged | 3,383 / 3,263; 3,705 / 3,642 | 3% |
| [Positions of alerts without gRPC](shared-tick.md#calls-at-ticks), converged | 4,830 / 4,558; 3,241 / 3,125; 3,110 / 3,088, on a saturated disk | 3% |
| Detection requests within a process by value, converged | 4,558 / 4,296; 3,125 / 3,018; 3,088 / 2,833, in the same runs. The profile allows only 2.5%. | 2 to 6% |
| The start code scan by 16-bit lanes | 55 against 26 µs in a microbenchmark | 1% |
| The run time file is overwritten; the probe of the CPU wait runs at ticks | By the profile only | 1% each |

The codec writes CBOR that every release reads, and gives any message with another field to the library, which it finds by clearing what it has encoded and testing for zero bytes. A field that is added later therefore cannot be dropped.
A scan by lanes had gained only 18% before. This one needs three operations for 8 bytes, and its benchmark is too large for the branch predictor to learn the zeros, which had made `bytes.Index` look 1.6 times as fast as it is.

| not kept | result |
| --- | --- |
| Profile-guided optimization, from profiles of both layouts | 3,519 / 3,423; 3,513 / 3,462; 3,214 / 3,315. The time is in assembly, the kernel and cache misses. |
| One buffer for an open segment, without the join | Main streams: 2,724 / 2,624; 2,571 / 2,547. Converged: 2,883 / 2,833; 3,223 / 3,211; 3,523 / 3,500. It takes 0.35 MB more for each camera. |
| A timer slack of 2 ms in every role | 3 to 6% in two of three runs on a saturated disk, and none in the third. It limits a record node's blocking reads. |
| [One poller for all deferred sockets](shared-tick.md#calls-at-ticks) | No gain |

**The kernel's receive work.** `compare` now reports the software interrupts on the cameras' CPUs. In the simulator's profile, receiving took 170 µs with a write for each frame and 1,340 with one for each packet, or 3.8 µs a packet. A fifth of that
sends acknowledgements, and the rest is ordinary IP and TCP input, without collapsing of buffers or wakeups. MediaMTX would pay it too. Only a network card's receive offload can lower it, and none was available.

### Together

The final series on an idle host, at `81d788af`, **did not confirm these gains,** and both targets are still missed.

| three alternating runs, `--warm-up 12s --duration 5s` | result |
| --- | --- |
| 300 main streams, cameras per core | 431, 426, 429; MediaMTX 188, 219, 222; tuned 224, 250, 281. That is 2.0 and 1.7 times, as before. |
| Eight converged machines, µs; `bb87e2b` / now | 12,276 / 3,463; 13,503 / 6,824; 8,699 / 5,722 |

The second row measures something else than intended: the p99 of the lag was 1.8 to 2.1 s in both builds. `compare` sizes the quota for the measurement alone, here 4 GB, which this warm-up fills, so the nodes were presumably evicting. The first row may include the
first collapse of the heaps, which falls between 6 and 10 s or later and is dearest on memory that a VM has never touched. Neither cause was verified. The next series needs a warm-up of 25 s and a quota that covers it.

Two comparisons in a steadier state ran their builds at the same time on a busy host. With 80 main streams after 24 s, capture and record nodes took 3,000 µs against 3,440 at `08720e88`, or 13% less, in one run; later collapses were about 1% of that.
Three converged machines at `3cfcdbf0`, before the scan and the longer commit interval, took 0.40, 0.38 and 0.39 of `bb87e2b`. By that method the earlier changes had multiplied to 0.48, where an idle host showed 0.39.

What remains above twice the limit is in the table's lower half: sending, wakeups, messages and per-frame bookkeeping, none of whose parts exceeds 5%. The largest step left would be to acknowledge without the announcement, which is half of the messages and would allow reads at every fourth tick, for an
estimated 12%. Readers would then have to complete a segment that they find on one node only.

## Why the gains had not shown, and where it stops

**The measurement was the cause.** A profile of the nodes during `compare` itself showed record nodes spending a fifth of their time on eviction, watermarks and new volumes, or 6% of the total, because the quota held the measurement but not the warm-up. The first 15 s of a
cluster also have one-off work of about 5%: the heap's collapse, the views after the disks' measurement, and the search index's files. The quota now covers the run. With `--warm-up 15s` and [the slabs](buffer-memory.md#slabs-instead-of-size-classes), a converged machine took 0.33 times `bb87e2b` instead of 0.39.

**Wrong guess:** that a quota of the whole disk would stop the young store's frequent small volumes (2%). Their size follows the used space. The commit was reverted.

**CRC32C is slow on cold bytes.** The local copy's check took 2.6 to 2.9% of a converged machine, and the writer's pass over the same bytes 0.9. `hash/crc32` reads three interleaved streams, which the CPU does not prefetch. µs for 500 kB, on a busy Zen 4 VM:

| pass | in the level 2 cache | in level 3 | in memory |
| --- | --- | --- | --- |
| CRC32C | 25 | 31 | 111 to 205 |
| CRC32C after loading each block of 28 kB in order | 33 | 32 | 58 to 73 |
| HighwayHash | 46 | 44 | 49 |
| A copy | 13 | 13 | 55 |
| AES-GCM | 154 | 160 | 159 |

So the local copy is now checked by its digest, like any other, which took its handling from 3.4 to 2.1% of the profile. `ComputeChecksum` loads its blocks first, for the bytes of disk reads. Whole runs resolve neither change.

| alternating on an idle host, µs or cameras per core | `bb87e2b` / now, converged | faircam / MediaMTX / tuned |
| --- | --- | --- |
| `645946dc`, `--warm-up 15s --duration 6s` | 7,430 / 2,545; 8,958 / 2,708; 8,215 / 3,797 | 456 / 127 / 209; 525 / 223 / 237; 292 / 198 / 228 |
| `97052343`, `--warm-up 20s --duration 8s` | 7,274 / 2,380; 8,424 / 2,822; 9,352 / 3,097; failed / 3,433 | 480 / 168 / 231; 350 / 176 / 203; 478 / 187 / 218; 376 / 220 / 259 |

In the first row's third round the VM waited 400 s for its host's CPUs. In the second row's fourth the disk saturated: `bb87e2b` lost 119 cameras, and this build lagged by 6 s. Both targets remain missed.

**What the rest is spent on,** in percent of a converged process, at about 2,400 µs or four times the limit. The profile is of `d9f41ed6` on a busy host, and still has some of the start's work.

| part | % |
| --- | --- |
| Passes over the bytes: the kernel's copies and page clearing 8, copies in user space 5, AES-GCM 4.5, HighwayHash 4, CRC32C 4.5, the start code scan 1 | 27 |
| Work for each packet, frame and read of 80 streams, on cold state | 16 |
| The scheduler and the monitor thread, which has 56% of the context switches; stack growth; collection | 14 |
| Replication's messages and TCP, of which announcements are about 3.5 | 13 |
| Events, positions of alerts and the search index | 11 |
| Commits and indexes | 4 |
| Detection and tracking | 5 |
| Supervision, heartbeats and the start's work | 10 |

With main streams alone the passes are 38%, or about 800 µs on the idle host. 3.5 times MediaMTX would leave 700 for TCP, the disks, parsing and the twelve processes' wakeups, which take 1,300.

| not built | at most | why |
| --- | --- | --- |
| Acknowledging without the announcement | 4.5% | The estimate of 12% counted reads at every fourth tick, but those save ten wakeups a second for each record node, or under 1%. Rule 8 of the storage design rests on the announcement. |
| A timer slack of 4 ms | 4% | Alerts are within 4 ms of their allowance. A slack for the monitor thread alone would pass to the threads that it starts. |
| Copying the positions of alerts half as often | 2% | More alerts would repeat after a crash. |
| One buffer for an open segment | 2% | It would undo the sharing of keyframes. |

All four together would reach about 0.29.
