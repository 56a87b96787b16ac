# Readers on hard disks

## Problem

`noisy-readers` caps each disk at 150 operations a second. Recording held, but playbacks timed out and segments expired
before the checker could read them.

## Operations by cause

A temporary counter in `vfs.Faulty` counted the operations during the 38 s fault. These runs used half the scenario (300
cameras, 4 record nodes, half the clients) at 0.3 Mbit/s on 4 shared cores, which gives each disk the same operations as
the full size. The figures are per disk and second, from one run each.

| cause | `717eac7` | with the tail cache only |
| --- | --- | --- |
| segment reads | 97 to 111 | 38 to 53 |
| index block reads | 2 to 4 | 24 to 30 |
| commits: a write and a sync each | 24 to 27 | 31 to 35 |
| event syncs | 3 to 20 | 0 to 32 |
| closing and deleting volumes | 5 | 5 |
| failed playbacks, of all | 56 of 243 | 0 of 1,005 |
| playback start, p99 | 7.6 s | 0.35 s |

The readers' queues had slowed the commits, and the exports then took what the cache freed.

## Changes

**Tail cache.** A read of sequence n marks n + 1 to n + 4 as awaited. An awaited segment stays in memory from its commit
until its first read, for at most 5 s and within 32 MiB.

| option | decision |
| --- | --- |
| Keep every recent segment | Rejected on paper. One second is 75 MB a node, or 1 MB a camera of an RSS target of 1.8, also when nobody reads. |
| Keep a segment after its first read | Rejected on paper. A gateway already shares one read among its viewers, and the checker's second read should reach the disk. |
| Cache on every disk | Rejected on paper. The checker would compare memory, not stored bytes, in every scenario. |
| Cache only after a commit of 10 ms or more | Chosen. Two operations of a hard disk take 13 ms. A busy SSD also qualifies, and the checker's first read then does not verify it. |

**Index block cache.** The count showed what had not been guessed: its limit of 2,048 blocks was meant to be 48 MiB, but
with 20 s of retention a block has two entries. It is now bounded by bytes, and no later run read an index block.

With both, at full size on an idle 32-vCPU AMD EPYC VM, alternating:

| measure | `717eac7` | `e728a42` |
| --- | --- | --- |
| verdict | fails, 3 of 3 | passes with all targets, 3 of 3 |
| failed playbacks | 36, 33, 33 | 0, 0, 0 |
| segments that expired unverified | 184, 260, 211 | 0, 0, 0 |
| playbacks | 723, 719, 720 | 1,662, 1,793, 1,679 |
| playback start, p99, ms | 5,274, 6,656, 7,936 | 165, 246, 178 |
| recording lag, max, ms | 1,511, 1,517, 1,530 | 1,560, 1,498, 1,505 |
| RSS growth of a record node, MiB | 44, 43, 41 | 75, 67, 61 |
| RSS growth of a gateway, MiB | 293, 264, 262 | 197, 190, 197 |

## Beyond the scenario

With 160 unpaced exports instead of 4, the half-size run failed again, for two reasons.

- After 1 s a read was hedged outside the budget. Once a queue was that long, every read ran twice: a test counts 7,830
  disk reads for 4,000 requests. That exemption now needs a node that has answered no read for 1 s, or a wait of 3 s.
- An export kept three reads in the queues, and a starting player one. Read-ahead stopped at 16 MiB, which small segments
  do not reach. It now also stops while 16 reads are running.

| version, two runs each | failed playbacks | playbacks | playback start, p99, s |
| --- | --- | --- | --- |
| both caches | 8, 9 | 1,253, 1,238 | 5.8, 5.0 |
| and the hedging rule | 0, 0 | 1,910, 1,906 | 2.9, 2.3 |
| and the read-ahead limit | 0, 0 | 1,950, 1,920 | 1.2, 1.4 |

## Not changed

- Each view stores an audit event, and a gateway writes them all to one pair of nodes: up to 42 syncs a second in those
  runs. Delaying them to form batches would lose audit entries in a gateway's crash.
- Shares are equal per response, not per user. A user with 100 exports gets 100 shares.
- Beyond 32 reads from one gateway, a record node takes requests in arrival order, so a cached segment then waits too.

## Later runs at full size

Three runs of `d7d0147`, on another VM, did not repeat the result. Recording lag was 2.9 s, 8.3 s and 21 s, so one missed its
target and two failed; the last also had 23 failed playbacks and was invalid. That VM waited 31, 146 and 166 CPU-seconds for
its host, against under 9 in the passing runs. With 200 to 225 cameras on tmpfs neither version lagged, even at 100 IOPS
(1.66 s for `e728a42`, 1.75 s for the later one), so these runs do not separate the host from the code.

After `3d9b8fc`, which removed a stall in the sender, one full-size run on tmpfs met every target: 1.52 s of lag, and no
failure in 1,791 playbacks.

A last comparison on a third VM's disk failed in all six runs, including those of the commit that had passed:

| measure | `e728a42` | `6dc0040` |
| --- | --- | --- |
| recording lag, max, s | 53, 50, 48 | 45, 55, 41 |
| failed playbacks | 546, 323, 295 | 441, 276, 295 |
| `frames_lost` violations | 5, 1, 1 | 28, 22, 3 |
| `silent_hole` violations | 4, 1, 1 | 12, 10, 2 |
| CPU-seconds that the VM waited for its host | 645, 615, 141 | 637, 266, 84 |

So the result depends on the machine. The likely limit is its one disk, which takes 600 MB/s of writes besides the reads; its
rate was not measured. The holes that were printed reach the end of the run, where video this late was probably still
unacknowledged; that was not confirmed. The final code has no passing full-size run on a disk.

## A gateway's RSS

It grew by 333 MiB in the tmpfs run, against 190 to 197 MiB at `e728a42`. These heap profiles are of the busy gateway about
30 s into a run with all the readers and 120 cameras, on 6 cores, one run each:

| MiB | `e728a42` | `dfb58a1` | pooled fragments |
| --- | --- | --- | --- |
| live heap | 196 | 195 | not read |
| allocated so far | 3,510 | 3,683 | 640 |
| of which in `fragmentBuilder.addFrame` | 2,847 | 2,754 | |
| idle heap not returned to the kernel | 24 | 193 | 15 |
| peak RSS of the run | 298 | 427 | 267 |

Nothing leaked. Each MP4 response grew its fragment with `append`, which left 5 MB of garbage for a fragment of 1 MB. At
`e728a42` a low GC percent collected it continuously. Since `7639a7f` a node checks once a second, and up to 200 MB accumulated
in that time. That commit was identified by reading, not by bisection. The first guess, huge pages, was wrong: the fixed
version has more of them. Fragments now grow through the buffer pool, and the collector's pacing is unchanged.

At full size on tmpfs, on an idle 32-vCPU AMD EPYC VM, alternating. All six runs met every target.

| measure | `dfb58a1` | `1faf295` |
| --- | --- | --- |
| RSS growth of a gateway, MiB | 305, 302, 380 | 195, 229, 245 |
| cores of the three gateways | 1.48, 1.34, 1.30 | 1.27, 1.29, 1.26 |
| playback start, p99, ms | 172, 230, 159 | 238, 159, 222 |

The median is still 32 MiB above that of `e728a42`. Idle fragment buffers, which stay pooled for 10 to 20 s, and huge pages, which
`e728a42` lacked, are the likely reasons.
