# A live playlist's target duration rose

Found by the camera tester, a model: `EXT-X-TARGETDURATION` went from 1 to 2 when a camera slowed to 0.5 fps. RFC 8216 forbids a change.

**Cause.** The stored segment after a pause includes the pause, and its entry had that duration although its media starts at its first frame.

**Fix.** A live entry of 1.5 s or more starts at its first frame, and has its own `EXT-X-PROGRAM-DATE-TIME`. Other entries are unchanged. One run of each build
with hls.js in Chromium gave these targets, and these delays at the end. ffmpeg played these cameras and a steady one to the end with both.

| camera | target before | target after | delay before | delay after |
| --- | --- | --- | --- | --- |
| 12 s at 1 fps | 1, 2 | 1 | 7.4 s | 4.2 s |
| 12 s at 0.5 fps | 1, 2 | 1 | 13.6 s | 12.9 s |
| a pause of 8 s | 1, 8 | 1 | 16.5 s | 9.4 s |

**Second fix,** for a segment whose frames span 1.5 s: with `--segment-duration` above 1.4 s, or when frames from both sides of a pause arrive together. A view's target
is chosen when it opens, and is in its URL, so every gateway states the same. A longer entry states the longest duration that rounds to the target, and the next has its own date.
The cost is an `EXTINF` that is shorter than its media. A fixed target of 2 s would make players of every camera start 6 s behind. Splitting the segment needs a count of
the extra parts since the view began, for which another gateway would have to list all of the view's segments. Safari was not tried.

**Tests.** `TestLivePlaylistKeepsItsTargetDurationAcrossAPause`, `TestLivePlaylistKeepsItsTargetDurationWhenTheGOPGrows`, `TestEveryGatewayKeepsTheTargetDurationOfALiveView`.
