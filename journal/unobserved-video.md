# `silent_hole` for video that the checker could not observe

Three storm runs on a slow disk ([reconnect storm](reconnect-storm.md)) and two overloaded runs of
[camera congestion](camera-congestion.md) had untraced `silent_hole`s. Their observations were not found, so their causes
are inferred from the runs below.

## Causes

1. **Video is still on the capture node when the checker stops**, 20 s after the run. It is in neither list, as
   `docs/api.md` specifies. The checker counts everything after the last acknowledged segment as missing, and reports
   `silent_hole`, `frames_lost` and sometimes `gap_shown_late`. A saved storm run of 1,000 cameras (tmpfs, invalid, 37.9 s of
   lag) has 4 `silent_hole`s. All extend to the run's end. Each has 8 to 17 s without a gap, between the camera's return and an
   open `storage_unavailable` gap.
2. **Video expires before any request succeeds.** Segment events are not replayed. In run G the gap index answered
   `expired [-4.193, 10.007)` and `camera_unreachable [10.007, 26.006)`, which is complete. The checker discards `expired`
   gaps, and reported that `[7.927, 26.006)` was not covered.

The `segment_lost` messages that were read (three a run) are all timeouts or refused connections until expiry, not claims of absence.

## Runs

The storm with 30 cameras, `cost_scale: 0`, 2 capture and 3 record nodes and 15 s of retention, on tmpfs and 4 cores. A to D
ran at once, and so did E and G. The builds logged every listing; those of E and F let a fault outlast the run.

| run | fault on every node of the role | spool | lag | `silent_hole` | `segment_lost` | `frames_lost` |
| --- | --- | --- | --- | --- | --- | --- |
| A (invalid) | 10 IOPS, 3 to 50 s | 10 GB | 25 s | 0 | 37 | 0 |
| B | 6 s per fsync, 3 to 50 s | 40 MB | 51 s | 0 | 0 | 6 |
| C | 40 Mbit/s uplink, 3 to 50 s | 10 GB | 35 s | 0 | 0 | 0 |
| D (invalid) | hung disk, 8 to 36 s | 40 MB | 30 s | 0 | 52 | 0 |
| E (invalid) | hung disk, 22 to 72 s | 40 MB | not acknowledged | 30 | 11 | 30 |
| F | as E, but observed for up to 45 s after the run, with 80 s of retention | 40 MB | 52 s | 0 | 0 | 6 |
| G | gateways killed, 9 to 41 s | 40 MB | 17 s | 9 | 138 | 9 |

The first guess, that lag above the retention suffices, was wrong (A to D): injected faults end with the run, so the spool
drains in time. A slow physical disk stays slow. F is the control for E: the spooled video arrived from 72 s on and was
verified, and `storage_unavailable` covers each remaining loss. Two earlier starts of F had too small a disk quota for admission.

## Decision

No rule changes. From the API alone the checker cannot tell spooled video from a silent loss at the end of the log, nor expired
video from an expired silent hole, so accepting either would be less strict. The violation now says when the next segment was
first seen, or that none was. A wrong answer is likely when that segment was seen before the hole expired.

## Still open

- A segment that expires unread has no frame numbers, so a hole beside it is not judged. A to D had hundreds of such segments.
- Run B listed closed `storage_unavailable` gaps under 1 ms long (1 ns in the one inspected, between contiguous segments).
  When a connection resumes after backpressure without a loss, `receiveFrame` closes the gap at the frame's time, which can be
  just after the estimated end of the video. By the code, the gap shows only until the log passes it. Closing it at
  the segment's start would also change what `explainTakeoverGap` matches, so the timeline now omits announced gaps under 1 ms.
  A real hole of any length still appears once the log has passed it.
