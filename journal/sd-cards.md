# Filling gaps from SD cards

## Problem

A cut link or a rebooting switch lost video that the camera's own card had. Nothing fetched it.

## Dating the frames

| option | verdict |
| --- | --- |
| The camera's clock, read when the replay starts | Rejected. It is read to a second, and says nothing about a step since the gap. The error of the stored time would be unknown, in evidence. |
| The offset from the live session's sender reports | Rejected. Only the node that had that session knows it, and some cameras send none. |
| **A keyframe that both the card and the log have** | Chosen. Frames get its stored time and error, plus 500 ppm each way. The clock only says where to look. It also proves that the recording is this channel's main stream, so a recorder's recordings can be tried in turn without knowing their sources. |

The first version used only the keyframe before the gap. A test with a reboot then filled nothing: the camera's clock restarts at 1970, and everything after a hole in the card was out of reach too. A second kind of replay now scans
up to 270 s before the keyframe *after* the gap for the start of its contiguous video, and the import starts there. That reads such video twice. Video between two holes, and video from before a step of the clock, stays a gap.

That change also filled the second before a camera's first frame, which its test noticed as an extra import. Gaps that begin before the admission, a removal's end or a change of URL are skipped.

## Storing them

The importer of spooled video was not reused: it needs the whole run in the backlog or the spool, and the card already keeps it. A replay appends its segments as they arrive, to one import epoch that opens with the first of them, so an
attempt without video writes nothing to control. Only the segments of the last second wait, for `join.Fit` to prove the end. An epoch takes 90 s of replay, which is 6 minutes of video: 10 epochs for an hour, where 16 segments each would be 225.

The source is a flag in the segment's header and not in the epoch, so that it survives wherever the header does.

## Checks

On the virtual clock, with every frame compared with the simulator's bytes, order and capture time: 20 s gaps with a clock that is 7 hours off and 400 ppm slow, without RTCP, with a GOP of 4 s and with B-frames were filled without a
lost or repeated frame, and 7 minutes took two epochs. The calls and the replay's headers and flags were compared with ONVIF's WSDL files and Streaming Specification. Recordings are listed by `GetRecordings`; the search service is not used.

GStreamer 1.22's ONVIF server replayed 150 frames each of H.264, H.264 with B-frames and H.265, from the keyframe before the range and with the right times. It counts a range from 1900, so a pad probe moves the seek; `TestGStreamerReplaysFromTheKeyframeBeforeTheRange` repeats that without B-frames. It marks no last frame, so
those replays ended at the idle timeout. It has no SOAP, and the whole path ran only against the simulator.

The reboot test also found that a range from the first second of 1970 was sent as the year 1, since the zero time means none elsewhere.

## The reconnect storm

`scenarios/sd-cards.yaml` leaves 58 s to fill 16.5 s for each of 53 cameras on a node. Its worst camera lacked 12.5 s, and I took the fill for too slow. That was half of it. One run each, on 8 CPUs unless it says otherwise:

| filler | last replay ends | worst camera |
| --- | --- | --- |
| An eighth of the cameras at a time, and 20 s of delay after yielding to live video | 74 s | 17 s; 8 cameras had nothing |
| A quarter, and 5 s | not by the end | 9.2 and 10.5 s (two runs) |
| The same at 0.2 Mbit/s, without the calibrated work | 54 s | 0 |
| The same at 1 Mbit/s, without the calibrated work | 82 s | 3.4 s |
| **The same, and a shortage of disk space stops only video above the contract** | not logged | 0 |

A replay takes 6.1 s, since it reads 7 s around the gap to find and prove its ends. A quarter of the cameras at four times real time doubles a node's traffic, which its rate contracts allow.

Going faster made it worse, with "live video is late" on all three nodes at once while no camera was late. That predicate included `IsDiskSpaceShort`. The flag only says that the projected video has reached the admission limit, and the imports themselves
raised the projection to it. A cluster with disks sized to its retention would have filled little or nothing, although admission has reserved the gap's space.

The flag had a purpose: a gap can be video that was dropped for its rate. So while it is set, a replay must stay under twice the declared bitrate at each keyframe. Two simpler checks failed their test. One at each frame refuses the first keyframe.
One at the commit is too late, because the segments of an abandoned import still become visible.

Evidence manifests list such video under `from_sd_card`, from the headers of the segments that the export has read. The timeline's runs do not have the flag, and adding it would have changed the index.

The scenario itself then met all its targets in three runs of three (seeds 1 to 3, 16 CPUs): no camera lacked a frame, alerts took at most 282 ms and the lag was at most 1.8 s. On 8 CPUs, the session setups of the storm lower sampling
before the first replay, and alerts take 1 s.
