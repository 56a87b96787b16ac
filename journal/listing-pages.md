# Listing a camera with many gaps, and gaps in a hold

**Problem.** Packet loss gives a camera 60,000 runs a day. A replica refused a listing above 200,000, and the reader reported the refusal as
unreachable nodes. Each page of `/gaps` read the whole remaining interval. A timeline took 0.7 s at 19,000 gaps.

A replica now ends its answer at a run limit and says up to which time it is complete. The reader trusts the earliest such time of all answers.
A gap that crosses the requested interval used to widen the window 60-fold, which could read 60 hours of runs. The listing now says where
the nearest video is, and the second read goes straight there.

`BenchmarkTimelineOfLossyCamera`: 61,714 gaps, 30 requests each, on a 32-core machine with a load average above 40.

| request | mean | worst |
| --- | --- | --- |
| `/segments`, first page | 11 ms | 21 ms |
| `/gaps`, first page | 27 ms | 64 ms |
| timeline, first 5,000 intervals | 98 ms | 127 ms |
| timeline, the whole day | 1,474 ms | 1,937 ms |

The whole day misses 200 ms. Most of its CPU time is the event stores' reading of one event for each gap. Merging short gaps in the
timeline would be fast, but would show missing video as recorded, so the timeline has `next_start` instead.

**Mistake.** The limit was at first a default. A client of the first release does not know `next_start`, so it took the first 5,000
intervals for the whole day. Now only a request with `recorded_limit` is cut.

The gap events are read in up to four concurrent parts. Run side by side at a load average above 200, the whole day took 2.15 s
instead of 2.87 s, and the first page 216 ms instead of 173 ms (means of 8; too noisy to rank). The CPU time is the same. Encoding the
day's JSON alone takes about 160 ms, so 200 ms for the day needs a reply that summarizes gaps, and causes that are stored with the runs.

## Gaps in the index

A profile of the whole day gave 1.3 s of CPU in the event stores, which sought and decoded each record, 0.6 s for encoding and decoding
the replies, and 0.15 s for `encoding/json`. Each row adds to the one above.

| change | allocated MB | allocations |
| --- | --- | --- |
| None | 633 | 3,430,000 |
| A camera's index entry holds the gap. A store copies these into its reply, equal replies are decoded once, and the two long lists are streamed as JSON. | 369 | 438,000 |
| Slices are sized in advance, and the benchmark discards the body | 225 | 244,000 |

Alternated on 10 reserved cores, with the whole cluster in one process, 20 requests each: the mean fell from 621, 573 and 632 ms to 186, 221 and 266 ms, and the
worst from 740, 768 and 755 ms to 254, 280 and 335 ms. The first page's worst fell from 78 and 93 to 53 and 66 ms. The steps were timed only at a load average
above 100, which ranks nothing. The day still missed 200 ms. Of the remaining CPU time, about 130 ms was the listing of runs in seven consecutive
pages of CBOR from two replicas, 105 ms the events, 45 ms the causes and 25 ms the JSON.

## Packed runs

Runs now travel as one byte string, to readers that set `RunLimit`. A listing skips a member's answer that equals the first. Each concurrent part reduces its events
to a time and a gap before they are joined, and the JSON encoder formats a date once for each minute. A request allocates 148 MB instead of 235.

Alternated on 10 reserved cores of a machine with a load average of 25 to 95, 50 requests a run:

| version | mean, ms | worst, ms |
| --- | --- | --- |
| Before | 210, 208; 204, 192, 220 | 303, 258; 312, 265, 342 |
| Packed runs and smaller events | 148, 171 | 230, 222 |
| And the dates, and one allocation for a page's gaps | 139, 131, 130 | 182, 169, **205** |

The run that misses 200 ms had the highest load. The parts of the second row were not timed separately. The largest remaining cost is the events: about 57 ms of CPU in
the three stores together, and 70 ms in the gateway.

## False `expired` in a hold

Control kept one time, the end of the newest pruned epoch, and everything missing before it was called expired, also between held segments.
Consecutive epoch numbers cannot show that nothing was pruned between two epochs, because empty epochs are pruned after an hour. Control
therefore stores the pruned intervals, joined wherever no hold lies between them. At a hold's edge the neighboring segment is deleted, so the log
cannot tell where it ended. There the gap events decide.
