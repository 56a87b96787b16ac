# Capture time

A frame's arrival says only that it was captured no later, and a camera's clock may say anything. The mapping is the
least such upper bound. Against the simulator on one machine, the largest error over 500 cameras was 6 µs with and
without batched reads. On a fake clock it stays within 2 ms for an hour at 100 ppm of drift.

## Choices

- **Opening backlog.** Anchoring on the first frame dates a backlog as fresh, and correcting later squeezes the timeline.
  Holding frames until the estimate stops improving costs 150 ms once per session and needs no sender report.
- **Step or loss.** Discarded frames took real time, so the next frame maps to the past. After a step it maps to the future.
- **Batch interval.** It is 97 ms, not 100, so that reads drift through the frame phase and some have almost no delay.

## What failed

| First version | Symptom | Now |
| --- | --- | --- |
| A late sender report was compared with the previous one, which could itself be 500 ms late. | On a congested network of 600 cameras, growing delay passed for a paused RTP clock. Frames were stamped up to 2 s late. | The camera's two clocks are compared with each other, which no delay changes. |
| 150 ms without a better estimate ended the opening. | On an overloaded machine a backlog paused for that long, and was dated 16 s late. | It also takes three frames at real-time pace, or 1 s. |
| Each session started from nothing. | A session that opened under congestion took its delay as zero. | The camera's clock offset outlives the session. |
| Resent frames were recognized by timestamp and hash. | A resent run that began before the session looked like a backward step. | Frames after a backward step are held, and retracted if the run reaches a known frame. |
| One sender report could move the anchor. | A report just before a 300 ms step made the step look like a loss. | Two must agree. |
| Drift correction ran on a late stream. | It crept toward the delay. | It stops at 500 ms of lateness. |
| A frame at a step followed the newest by one interval. | With B-frames, two frames had one presentation time. | The reorder pattern is continued. |

Without sender reports, a steady lossless delay cannot be told from a paused clock. It is treated as a pause after 30 s,
because otherwise such a camera would be stale for good.

## Congested sessions without sender reports

Such sessions were stamped about 1 s late ([camera-congestion.md](camera-congestion.md)). `congestion_test.go` reproduces
it on a virtual clock: a 1.1 s stall and then 90% of the bitrate give 1.04 s. The opening ended after three frames at about
real-time pace, which a throttled queue also delivers.

The first guess, that nothing else dates the session, was wrong. There are two observations:

- **Punctuality.** A queue grows or drains, so a delay that returns to its minimum for 600 ms has no queue in it.
- **The `PLAY` request.** The camera captures the first frame within a frame interval of it, or within a GOP if it waits for
  a keyframe. `RTP-Info` shows when that frame was discarded.

`BenchmarkCongestedOpening` gives the share of 10,000 sessions with an error above 0.5 s. "Slow" starts 1 s after the request.
The rows marked * used an earlier order of random draws, on which the old code had 11.2, 11.0, 11.0 and 29.2.

| version | next frame | slow | next keyframe | cached keyframe |
| --- | --- | --- | --- | --- |
| `dfb58a1` | 11.5 | 11.3 | 11.3 | 29.0 |
| Only hold until punctual, at most 3 s * | 8.2 | 8.2 | 8.4 | 19.7 |
| Only the `PLAY` limit, for mid-GOP starts * | 3.4 | 75.1 | 11.0 | 29.2 |
| Both * | 2.0 | 31.4 | 8.4 | 19.7 |
| Both, punctual for 1 s * | 1.6 | 40.5 | 8.4 | 19.6 |
| Both, holding for 10 s * | 1.5 | 19.2 | 4.1 | 10.1 |
| **Final, first session** | 0.7 | 30.8 | 6.4 | 20.1 |
| **Final, reconnect** | 0.7 | 0.2 | 4.1 | 15.8 |

The final version also limits keyframe starts, restarts the count at a loss, and remembers the camera's start delay and GOP.
The worst error after a reconnect fell from 18.6 s to 1.8 s. Holding for 10 s was rejected, because it would make a
congested camera's alerts stale.

**Costs.** A healthy session without an early sender report opens after 600 ms instead of 150 ms. The mean hold under congestion
rose from 0.3–0.8 s to 1.5–1.9 s. A slow camera's first congested session is worse than before: early by its start delay, until
frames are punctual. A retransmitted `PLAY` request has the same effect.

**Not observable.** On a link that never drains, a keyframe cached 0.9 s ago and one captured just now give the same bytes at
the same times. So do a link at exactly the stream's rate and a slow start. The previous session's keyframe phase would resolve the
first, but not for a camera that restarts its GOP for each client, so it was not built.

## Start delay in a first session

The `PLAY` limit also hit uncongested cameras. Jitter above 30 ms can keep a session unconfirmed for a minute, and a camera
that starts 1 s after the request was then 1 s early, where `dfb58a1` was never early. A start delay above 10 s would have made every alert stale.

While the start delay is unknown, the limit now needs evidence of a queue. Shares of first sessions with an error above 0.5 s:

| version | sessions | next frame | slow |
| --- | --- | --- | --- |
| Before | 2,000 | 0.6 | 31.3 |
| Only: the delay must vary by 250 ms | 2,000 | 0.8 | 31.3 |
| Only: by 500 ms | 2,000 | 1.7 | 31.0 |
| Only: the correction is at most that variation | 2,000 | 2.1 | 31.0 |
| Only: the correction is at most 4 s | 2,000 | 0.6 | 31.3 |
| Only: no limit after 3 pairs of frames within 3 ms of the least delay | 2,000 | 0.6 | 21.7 |
| The pairs, at most 6 s, and a *rise* of 250 ms in the first 1.5 s | 10,000 | 2.6 | 20.5 |
| **Final:** a fall counts too, unless the session starts at a keyframe | 10,000 | 0.9 | 20.9 |

The slow, congested camera remains worse than in `dfb58a1` (11.3). If the link is throttled from the first frame on, a start delay and a
stall give the same arrivals. The limit stays because it takes a camera without a start delay from 11.5 to 0.9.

## The `PLAY` response and the GOP phase

Both conclusions above were too strong, because they considered only the frames' arrivals.

- **A start delay and a stall differ in the `PLAY` response.** Its `Date` header, minus that of the `SETUP` response, is the
  camera's own time between the two, in whole seconds. A silence of more than 250 ms after the response is the camera's too.
- **A camera that restarts its GOP never sends a frame older than the request.** A previous session that began with such a
  frame shows a keyframe cache, so that session's GOP phase still holds.

Percent of 10,000 sessions with an error above 0.5 s. The first change affects only first sessions, and the second only reconnects.

| first session | `dfb58a1` | `c013f5e` | response, without `steadiness` | **response** |
| --- | --- | --- | --- | --- |
| next frame | 11.5 | 0.9 | 1.0 | 1.2 |
| next frame, no `Date` | 11.5 | 0.9 | 8.4 | 8.4 |
| answers after 0.6 s | 11.2 | 21.1 | 13.0 | 9.0 |
| answers after 1 s | 11.3 | 20.9 | 1.0 | 1.2 |
| answers after 1 s, no `Date` | 11.3 | 21.0 | 8.3 | 8.3 |
| answers after 2.5 s | 11.6 | 22.4 | 16.5 | 11.6 |
| answers at once, video after 1 s | 11.3 | 21.0 | 11.9 | 10.0 |
| next keyframe | 11.3 | 6.5 | 6.9 | 7.0 |
| cached keyframe | 29.0 | 20.1 | 20.1 | 20.1 |

No row is worse than in `dfb58a1`. A delay of whole seconds is the header's best case. A prompt camera without the header
loses most of its gain, because nothing tells it from a slow one. The response was meant to replace `steadiness`, but the
header's rounding still needs it.

| reconnect with a cached keyframe | same GOP phase | random phase, as after a reboot |
| --- | --- | --- |
| `c013f5e` | 15.8 | 15.8 |
| Last predicted keyframe before the origin plus 100 ms | 3.8 | 14.3 |
| The same without the 100 ms | 1.3 | 15.7 |
| **Last predicted keyframe before the request** | 0.9 | 9.4 |

The tolerance missed every keyframe older than 0.9 s. Removing it looked good only because the benchmark's predictions are
exact: once the origin fell below a prediction that was 5 ms late, the session moved toward the GOP before. The request's time does not move.

**Not observable: a successor's first keyframe.** Camera A sends a keyframe cached 0.7 s ago. Camera B restarts its GOP at the
request. On a link slower than the stream, both send the same responses, sizes and timestamp differences at the same times.
The log's GOP phase dates A correctly and would make B 0.7 s early, so it is not used. Only a common frame, or the predecessor's
knowledge of the camera, separates them. Passing that knowledge on would need a stored field, since a crashed predecessor
cannot be asked. Using a common frame would mean retiming the segments that the successor already holds. Neither was built.

## Two faults found by stress tests

- A GStreamer H.265 stream under CPU load gave two frames one presentation time. A correction toward the past halves the
  spacing of decode times, but each frame kept its full presentation offset, so B-frames overtook one another. A frame and the
  B-frames after it now share one origin. That run's arrivals were not saved; a virtual-clock test shows the mechanism.
- A property test overflowed the origin with a camera time in the year 2262, which RTCP cannot carry. The time is now limited
  to the report's arrival before the subtraction.

## Without a `Date` header

The audit found that the row "next frame, no `Date`" (0.9% to 8.4%) broke an existing test, whose fixture had been given a header.
`3fc231a` assumes a prompt response without one. Both rows without `Date` are back at 0.9% and 21.0%, and the test runs both ways.
