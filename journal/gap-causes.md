# Deriving gaps and their causes

## Problem

Every missing interval needs a cause within 5 s, video in flight is not missing, and the camera must never be blamed
for the cluster's loss. The node that knows the cause is often the one that crashed.

## Decision

Stored gap records were rejected: a crash between the last segment and the record is a silent hole, and an import or a
late backlog would have to edit them. The gateway instead subtracts the stored runs from the time since admission. Gap
events only label the holes. A property test checks that runs and gaps tile the timeline for any events.

| situation | cause |
| --- | --- |
| a hole without an event, before a new epoch | `capture_failover` |
| a hole without an event, inside an epoch | `capture_stalled` |
| "camera unreachable", then another node records within 15 s | `capture_failover`: the old owner was the one cut off |
| a failover during a longer camera outage | the camera's cause |

The third row mislabels a short real outage that coincides with a move. That error is on the side of blaming the cluster.

After the last acknowledged segment, a hole needs evidence: the owner reports a cause, or nobody reports and the log
has not advanced for 4.5 s. A stored watermark trails by up to about 2 s, so a lower threshold would show false gaps
while a standby takes over.

Gaps are reported whole instead of clipped to the query, because the cause is stored at the true start. The window
grows from 1 minute to 1 hour, 60 hours and everything, and only on a side that cuts a gap.

## What went wrong

- The first rule treated only `recording` and `spooling` as receiving. A new owner is `connecting` until its first
  acknowledgement, so pausing a capture node in a real cluster showed an open gap that began at the successor's newest
  frame and moved with each query. Receiving now means no cause and frames past the end of the log.
- The event that closes a gap first outranked the one that opened it. A successor closes every inherited gap as
  `capture_failover`, which would have relabelled an hour of camera outage.
- With a paused owner, a closed 2 s `capture_failover` gap vanished when the owner resumed. That is correct: it imported
  what it still held.
- Events before the start of the preceding run were ignored. A successor whose clock was 56 ms early wrote one frame before a stall,
  and the splice moved that frame past the stall's event, so the gap was listed as `capture_stalled`. The first run of an epoch no longer
  bounds the events. I first suspected the pause detector, which reports the same cause.

## Known imprecision

[bug-wrong-gap-causes.md](bugs/wrong-gap-causes.md) has what was fixed since, and what remains.
