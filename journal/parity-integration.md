# Parity in the product

**Problem.** [The core](parity.md) decides stripes in a simulation. Record nodes, control and readers had to use it without a second storage engine, and without a moment at which video has less protection than two copies.

## Decisions

| question | rejected | chosen |
| --- | --- | --- |
| Where rows are stored | Row files, with their own quota, scrub, recovery and crash tests | As segments of a reserved camera name, in volumes of their own tier. They get all of that from the volume store. |
| When a stripe may be deleted | A reclaim time beside the expiry time, with expired segments hidden from users and kept for decoding | One time. Control rounds the expiry time down to a window, and advances it past a stripe only when reports show two copies of whatever outlives the stripe. Windows are powers of two, so those of different retentions nest. Video stays up to one window longer. |
| Order within a column | By camera, which seeks through the journal once for each camera | By 16 s slices of time, so the encoder reads the journal nearly in file order |
| Stripes for a window | One, with the padding of the longest column. Cutting at the shortest column gave 1.25. | Up to three of equal length: 1.22 (simulated, 65 machines in 12 racks) |
| Loading manifests | All at the start of a node, or one for each list | A summary beside each row is loaded at the start. A list asks for copies first, and reads manifests only where no copy answers. |
| Who decodes for repair | The partner of each stripe: 43 hours for a machine (modelled) | The destination, which changes every 12 hours of video. The encoder and the partner each direct half of the stripes. |
| Cameras in a group | 48: 1.29 to 1.31 raw bytes a byte on 14 machines | 72. More cameras fill the columns more evenly. |
| A rack that stays down | New stripes that tolerate only machines, to admit more cameras in three racks | Not built. New stripes always tolerate a domain, and three racks still need 144 machines. |
| Assessment in each round | Every stripe | Only the stripes whose shards changed since the last round |

## Results

`BenchmarkParity`, 14 record processes, 150 cameras, a retention of 10 minutes. Each pair ran at the same time on the same CPUs and disk, the last on idle CPUs.

| pair | raw bytes a byte: two copies, parity | record CPU, s/GB | increase | worst lag, s |
| --- | --- | --- | --- | --- |
| 1 | 2.045, 1.293 | 6.22, 7.51 | 21% | 1.35, 1.60 |
| 2 | 2.047, 1.289 | 6.97, 7.94 | 14% | 1.33, 1.35 |
| 3 | 2.048, 1.271 | 7.75, 8.82 | 14% | 1.34, 1.40 |
| 4 | 2.046, 1.279 | 6.55, 8.01 | 22% | 1.39, 1.37 |

So the limit of 15% more CPU is missed. Nothing expires during the run, so only parity pays for deleting files, and its windows are 16 s instead of 256. In a profile of 1.2 GB, deleting journals took 0.28 s,
sending rows under TLS 0.26, checksums 0.1 and the arithmetic 0.09. Reusing journal files, and sending rows as video is sent, are the next steps.

`BenchmarkErasureUnderLoad`, 18 machines in six racks: two machines and then a rack were erased. All 4,733 coded segments read back identical, playback started in 46 and 54 ms, repair took 25 and 23 s,
and the lag stayed under 1.3 s. `BenchmarkCodedVideoThroughItsLifetime` adds six power losses, a decommission, a hold one second before the expiry, and both changes of retention.
In a rolling upgrade of eight nodes from bb87e2b, nothing was coded before the cluster version changed.

## What failed

1. **Full encoders turned parity off, which filled the rest.** With 60 cameras on 14 nodes at 94% of the admission limit, one or two groups put all journals and rows on a few nodes. Those filled, control
   took them for unusable, new epochs got two copies, and a cluster admitted for 1.3 evicted for ever. No test saw it, because each had ample space. Now the number of groups follows the encoders' space and bandwidth,
   admission counts the granularity of small groups, a full node stays usable for coding, and a row may evict as a live write does. The lesson: once admission counts parity, falling back to two copies is not the safe choice.
   At 98% of the limit, 150 cameras then ran without loss.
2. **A mutation escaped.** After the core changed, overlapping rounds were not caught in 4,000 seeds. The simulation had no stall between a round's verdict and its drop. With one, seed 861 catches it.
3. **The study's 400 MB/s was too little.** It gave 17.5 to 26.7 hours for a machine and 2.95 for a disk. Decoding may now use four times `--repair-rate`, which gives 17.8 and 1.97.
4. **A record node grew by 530 MiB** when a rack was erased in `scenarios/parity.yaml`. I blamed the separate limits on batches for its own stripes and for each requested row, but one limit for all
   still gave 474 and 541. Then I pooled the ten columns that each batch allocated: 316 on a busy host, and 464 on idle CPUs. That is close to the promise of 512, and the main cause is
   not found. A heap profile should come next; the reads that a node serves to many rebuilding nodes are a suspect. On idle CPUs that run kept P1 to P5, and playback started within 170 ms.

## Limits

[Later work](parity-at-the-limits.md) removed those of CPU, memory and spare space, and found the figure for hard disks too optimistic.

- Shortening one camera's retention gives its whole group's stored video second copies. Encoding the rest again would avoid that.
- Video whose two rows are lost, or which was recorded with too few machines, keeps two copies until it expires.
- On 14 machines of 368 MB at 98% of the admission limit, most stripes of an erased machine found no spare space, and tolerated one failure until they expired. At 87% repair took under 20 s.
- Video without a retention, and video beyond a camera's budget, is not coded.
- The frames before the expiry time that lead to the first retained keyframe have one copy, once their stripe has expired.
- Journals share the video disks. Under the hard disk model, twelve disks encode 48 s of 75 feeds in 7 s, beside recording and 25 playbacks. Decoding is only computed, with a seek for each segment.
