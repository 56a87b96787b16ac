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

`scenarios/sd-cards.yaml` has not yet met its target of under 1 s for each camera. In two runs on 8 quiet CPUs, 887 and 815 of about 64,000 missed frames were still unrecorded 58 s after the storm, and live video met its targets. In the second, the worst camera lacked 12.5 s.
On an overloaded host the median camera lost nothing, but some had their whole gap left. No frame at all was lost with 50 cameras, or with 200 and 103 s after the storm, one run each on a busy host.
So the fill is probably too slow for the scenario, not incomplete: 8 replays at a time on each node need about 40 s, and a deferred one waits another 20 s.

GStreamer 1.22's ONVIF server replayed 150 frames each of H.264, H.264 with B-frames and H.265, from the keyframe before the range and with the right times. It counts a range from 1900, so a proxy changed the year. It marks no last frame, so
those replays ended at the idle timeout. It has no SOAP, and the whole path ran only against the simulator.

The reboot test also found that a range from the first second of 1970 was sent as the year 1, since the zero time means none elsewhere.
