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
