# A cheaper checker, and evaluation in the shards

## Problem

Verifying a camera cost 2.7 millicores, against 4.7 for recording it. One host could not verify 6,000 cameras, the saved run of 6,000 on
separate machines was 270 MB, and nine simulators that were under a second late voided that run. The aim was a fifth of the cost.
**It was missed.** The first design below cost about 0.6 and was less strict; [the second](#every-segment-at-its-acknowledgement-again) is as strict again.

A profile of the first gateway at 640 cameras gave about 0.3 cores to reads, 0.2 to listings and 0.1 to live events. Comparing
the frames, the only work that must be done, was 5% of the checker.

## Options

| option | result |
| --- | --- |
| Verify the bytes of 5% of the cameras | Rejected: less strict. |
| One request for a list of IDs | Rejected on paper. It saves a listing, but the audit log needs the interval before the first byte, and users think in times. |
| `segments.tar` for an interval | Chosen. Entries have lengths, so nothing scans for a multipart boundary, and `tar x` opens it. |
| Audit a large run every 20 s at most, not every 5 | Chosen. Runs of up to 200 cameras keep 5 s. |
| Live events from one gateway if no entry or playback can affect it | Chosen. A second source only hides a late first one. |
| Send bulk events at most every 10 ms | Chosen. The stream's goroutine fell from 0.056 to 0.029 cores; the total did not show it. It adds about 5 ms to each measured lag. |
| One more gateway for each 2,000 cameras of an observer | Chosen, for validity. It costs about 0.5 cores at 6,000. |

The newest segment of each audit is still read by its ID, and an acknowledgement brings an audit that is almost due forward. That keeps the test that
a segment is listed and readable at once, but for one segment in each period and no longer for all. If a range fails, its
segments are read by ID. If it succeeds without an unexpired segment, that is `segment_lost`.

An independent review seeded a segment that is absent for 300 ms after its acknowledgement. The old checker caught it, and the new one did not, unless it was an audit's newest.
Runs of up to 200 cameras therefore read every segment by ID at once again. Larger ones do so for the first segment of an epoch, for one on another machine than the last, and for the one that starts an audit,
beside the listing and not after it. A range that is answered with 404 or 410 is `segment_lost` too. The measurements below are from before that.

## Measurements

Cores of the checker and three gateways together, with 640 cameras of 0.05 Mbit/s on 16 machines and no fault. Idle gateways take 0.09. The first three changes were measured only together.

| CPUs | before | after |
| --- | --- | --- |
| 8, otherwise idle | 1.33 | 0.77; 0.84 with the 10 ms batches |
| 16, crowded, alternating | 1.15, 0.75, 0.52 (invalid: 3,829 unread) | 0.70, 0.63, 0.78 |

`metro-local.yaml`, 6,000 cameras on a VM of 32 cores, of which 26 to 29 were busy. The first two rows alternated.

| version | checker and gateways, cores | segments that expired unread | verdicts |
| --- | --- | --- | --- |
| before | did not start, 5.0, 5.6 | -, 57,018, 10,702 | none valid |
| ranges | 4.0, 4.2, 5.2 | 120,676, 22,366, 0 | one valid, and it passed |
| ranges on three gateways | 6.0, 5.5, 5.8 | 0, 359, 0 | one valid, with one `wrong_gap_cause` |

The valid runs were those in which the hypervisor took least: 1 to 2.4% of the CPU, against 10% in the last two invalid ones. In those, the first gateway's machine had 8 to 9
cores' worth of threads waiting, and segment events were up to 7 s late.

## Wrong guesses

- That 2.7 millicores would hold at 6,000 cameras. A starved process batches its wakeups and skips reads, so the old checker took under one
  millicore there, and the new one spends as much on doing all the reads.
- That reads were the rest. After the ranges the profile is flat: a goroutine wakeup or system call for each of a segment's hops, between record node and gateway and in
  its event, and the JSON of events. A fifth needs one replica request for a range, and one event for many segments.
- A pause after every batch of events would have capped a stream at 25,600 events a second, since a drain takes 256. A large drain now has no pause.

## Evaluation in the shards

[The first design](checker.md) sent all observations to one judge. Now the coordinator sends the faults and the simulators' log after the run, and each shard judges its
cameras and reduces its consumers' deliveries to a few times for each intrusion. A camera that no shard covers has recorded nothing, and a missing receipt is a missed delivery, so a lost part cannot pass.

With synthetic observations of 6,000 cameras, 230 s, 42,000 intrusions and 198 consumers in 36 shards, the shards send 19 MB instead of 239, and the
merged result is 8.3 MB. A shard takes 0.65 s, and the coordinator 0.4 s. Most of that size is alerts and receipts. The price is that a saved run cannot be judged with other fault
times, so shards also send their observations with `--save-observations`, or when an external fault missed its time.

## Late simulators

A late simulator's cameras get the exemption of a `backlog` fault: from 250 ms before the delay until as long again, up to 3 s, and one GOP after it. The 3 s of every camera fault were
rejected, because nothing reconnects after half a second. The limit of 0.5% counts the whole exemption, and not just the delay.

## Power loss and link delay

`kill` sends resets and `pause` still acknowledges packets. `silent` first drops the machine's packets in its namespace. A link delay was not built: the test kernel has no `netem`.

## Every segment at its acknowledgement again

Ranges had made read-after-acknowledge a sample above 200 cameras, and had put listings 20 s apart. They also failed at full size. On separate machines two shards' gateways, with 17% and 54% of their CPU stolen,
fell behind once and stayed behind: 96 ranges of 4 MiB that share 100 MB/s each take 3.8 s, and the timeout is 4 s. 914 segments expired unread.

`GET /segments.tar` reads segments of many cameras by ID, through the same code as a single read, and gives each failure an entry. The checker collects the acknowledgements of 20 ms into a request.
Runs of up to 200 cameras still send one for each segment. Audits have the last release's period again: 5 s, and up to 13 s in a shard of over 1,000 cameras. Ranges remain for second reads, up to 1 MiB.

| option | result |
| --- | --- |
| One replica request for a range | Dropped. A segment that is read at its acknowledgement has no range. |
| One event for many segments | Dropped. Segment events are under a tenth of the gateways' and the checker's CPU, and a second event type would be public forever. |
| Reading from the gateway whose event came first | Rejected: that gateway already knows the segment, so it tests less. |
| Limiting requests, as before | **Failed.** On a host with 15 to 37% stolen, 1,152 batches held tens of thousands of reads in one gateway. It grew by 361 to 521 MiB, and its events were over 40 s late. The limit now counts segments. |

### Seeded defects

A gateway with four defects, each in segment 25 of 60 cameras, in a real run of 6,000 cameras that only record. No other camera had a violation from the observer.

| defect | cameras caught |
| --- | --- |
| Absent for 100 ms after its event | 60 |
| One changed bit | 60 |
| Never listed | 60 |
| Not listed for 14.5 s | 60 |

The mock gateway's table runs with batches too, and its tests of late and omitted segments also pass with `-other-cameras 5999`. An absence of 21 ms is caught. One below the 20 ms of a batch can pass, which the last release would have caught more often.

An independent check seeded eight more defects in real nodes, at 240 cameras and the six in video also at 2,100, and all were caught. It found three limits of coverage:

- Above 200 cameras, first reads go to a gateway that also sends the events, and so rarely has to ask the owner for its watermark.
- No range is read right after an acknowledgement.
- A paused owner that resumes unfenced, and loses a camera only later, gives no sample of a failover's phases. No verdict depends on those.

### What an audit costs

**I had expected reads to be the cost. It is the audits.** With batches and a period of 5 s, 1,000 cameras took 1.50 cores in the checker and the gateways, against 1.05 with ranges and 13 s. An audit is two HTTP requests and 19 calls between nodes:
twice a watermark, four fences and four lists, and a status. Profiles of 2,700 cameras give about 3.9 ms for an audit and 0.22 ms for a read. Both are flat: system calls and wakeups are a third, and no other part has a tenth.

| change | gain, from profiles of 1,000 cameras |
| --- | --- |
| A list of gaps asks control for unseen imports only if a gap overlaps the request, and not for one in the minute's margin | Up to 0.06 cores on the gateway. At 200 audits a second, control fell from 0.36 to 0.11. |
| It asks the owner for no stage statistics | Not visible in the gateway's profile. |
| gRPC's read buffer is off, since TLS and the socket have their own | 93 MB of a gateway's 450 MB of heap at 600 machines, from a heap profile before the change |

`metro-local.yaml` at 6,000 cameras on a VM of 32 cores, alternating, with the same seeds. The gateways' share includes 50 playbacks, 20 consoles and their idle work, and other roles changed between the commits too.

| stolen CPU | version | checker and gateways, cores | simulators | whole host | verdicts |
| --- | --- | --- | --- | --- | --- |
| Up to 1% | Ranges, `08720e8` | 6.02, 6.16 | 3.5, 3.7 | 26.5, 26.3 | Both pass. The first misses two targets. |
| Up to 0.1% | Batches, `8b0ee29` | 5.70, 5.61, 5.68 | 2.8 | 24.7, 23.7, 24.3 | All are valid and meet every target. Two pass. |
| 15 to 37% in the batches' runs | `bb87e2b`; batches without the limit on reads | starved | 3.4 | 28 to 30 | None is valid, and one of `bb87e2b` did not start. |

So the strict checker costs 0.95 millicores a camera, 7% less than the sampling one, against an aim of 0.54. An idle host decides validity more than the checker does.
The third run failed in the product. Two cameras moved as they returned from F1, and the old owner's imported first segment ends 102 ms before the new epoch with no frame missing.
That is what the segmenter's estimate of the frame interval lacks after four frames at 5 frames/s. Why they moved was not traced.

With 1,000 cameras in one shard, and so audits every 5 s, the gain over `bb87e2b` is within the noise: 1.73 cores against 1.57 to 1.68 in runs of 20 s on a crowded host, and 1.04 in a later one of 40 s.

What stands in the way of a fifth is the audit: at one for each 5 s it is 0.8 millicores by itself. Fences could travel with the lists, which by arithmetic saves a sixth of it. More needs one request that lists many cameras, and one message for each record node.

### Simulators

A local simulator of 1,000 low-bitrate cameras took 0.61 cores with 16 threads, 0.38 with two and 0.31 with one, one run each. The rest was waking idle threads. A run with several simulators now gives each a thread for 100 Mbit/s, and at least two.
The checker itself took 0.49 and 0.46 cores, and 0.39 with two threads; that was not kept, because it also runs the consoles.

### The stored alerts

At 24,000 cameras the checker reported 229 alerts as never stored. They were all alerts of all nodes between 126.8 and 128.3 s, and such sharp edges pointed to the checker. It listed the last minute every 5 s, which is 12,000 alerts, under a timeout of 4 s.
By those edges no listing succeeded from 127 to 188 s, and the window moved on regardless. Each 5 s is now listed three times, the last at the same age as before, and a failed query is repeated until its alerts expire.

## Reads on hosts whose CPU is stolen

A second run of 6,000 full-rate cameras on separate machines, with first reads at each acknowledgement, was worse: 86,903 segments expired unread, and 491 were reported lost after timeouts.
A segment of 4 Mbit/s fills a batch, so these were single reads, as in the last release. Two things differed from the first run:

- Of 28 checker hosts, 14 had a quarter or more of their CPU stolen, against 3. One had 63%, and received 210 of the 800 Mbit/s that it needed.
- Each shard had a second gateway, on the next host. **That was my advice, and it was wrong.**

One failed request moves all of a shard's requests to its next gateway for 4 s. The samples show what follows. One shard read at full rate for about 7 s, and then for 3 to 4 s almost nothing, while the next host sent 20 to 500 Mbit/s.
Its 96 reads share that rate, so they time out together, mostly in the body (459 of the 491), and the shard returns with a longer backlog. Hosts that can read little more than the video's rate never catch up.
Why the remote gateway is so slow was not measured. The send window, whose target delay is 12 ms, is the suspect, and that would affect players too.

**A guess that was not confirmed:** that the send window also throttles a client on the gateway's own machine. A fixed window of 2 MiB for such clients changed nothing on a crowded host (8,875 and 9,592 Mbit/s before, 8,731 and 9,539 after).
With the gateway stopped five sixths of the time it gained 12% (2,420 and 1,959; 2,744 and 2,176). It was not kept.

With only its own gateway for each shard, the next run left 12 segments unread and reported 251 lost. All were in one shard, whose host had 60% stolen, and the reported ones belong to three cameras. I take them for its busiest: 96 reads share
the gateway's rate equally, so a large segment takes over 4 s each time.

| option | result |
| --- | --- |
| Time a read out when it gets no byte for 4 s | Built, and dropped before it landed. Those reads timed out before their headers, because a gateway fetches a whole segment first. |
| A timeout moves only its own retry | Not built. A gateway with a slow link completes small requests, so its reads would never leave it. |
| A read that exceeds 4 s sends later requests elsewhere, and times out once its gateway has completed nothing for 4 s | Chosen. A paused gateway is left as soon as before, and the gateway's own 15 s bound a single read. Not yet run at the full bitrate. |

## Fewer calls for an audit

A writer keeps its two members while they work, but a listing and its check of the fences asked all four. A reader now remembers which members had video, and asks the others after a failure, an incomplete answer or 50 ms.
Counted in a real run, an audit takes 12 calls instead of 19. **The gain in CPU was not measurable:** at 1,000 cameras the gateways used 0.97 and 1.11 cores before and 1.04 after, on a host whose stolen share varied by more.

Carrying the fences in the listing would leave 8 calls, for an estimated 9% of a gateway. I did not build it, since it reorders the proof that a read is complete. A fifth of the first cost needs more than all of that:
reads, events on two gateways and audits each take a similar share.

## metro-local at `02b0043e`

**None of three runs was valid** (seeds 4611 to 4613). The simulators were late in 36, 33 and 9.6% of the camera-seconds, from the rechecks at 42 s on. The host had 10, 6 and 3% stolen and ran other jobs,
and I profiled the third for 10 s. So these runs do not separate a busy host from a regression: repeat them on an idle one.

The checker and the gateways took 0.83 to 0.86 millicores a camera in them (target 0.54). Seed 4613 had one `wrong_gap_cause`, not traced: 200 ms of `capture_failover` for cam-05339 at 27.8 s, when F1's machines returned.
