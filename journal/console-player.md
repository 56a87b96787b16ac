# The console's player

## Problem

The player was hls.js and a `<video>` element for each camera, steered towards a shared playhead by seeks and by
changes of the playback rate. Using it showed five faults:

| fault | cause |
| --- | --- |
| At 8× on four 720p cameras the picture was up to 4 s from the time shown | The playhead advanced by the clock. The tolerance before a seek was 0.5 s times the speed. |
| In a gap, a frame from after it was shown under the earlier time | Media time omits gaps, so the next frame was already on the screen when the overlay came. |
| A step was 40 ms at any frame rate | A video element does not tell where its frames are. |
| A pause in live view at a 10 s GOP showed "Loading…" over an old picture | Pausing replaced the source, and the new one withheld the unfinished GOP. |
| One expired segment in the look-ahead blacked out held video | Any HTTP error failed the whole source. |

The common cause is that the element owns the clock and the choice of frame, and the console can only correct it later.

## Options

| option | result |
| --- | --- |
| Keep hls.js, and add `requestVideoFrameCallback`, tighter tolerances and error filters | Not built. It is one more rule for each fault, and frame times stay unknown until they are shown. |
| Media Source Extensions fed frame by frame for live view | Not built. Every skip to a keyframe leaves a hole that needs a seek, and the element chooses its own buffer. |
| WebCodecs and a canvas, for recordings and live view | Chosen. |

WebCodecs needs a secure context. That costs nothing, because a gateway serves plain HTTP only on loopback.

## Design

One step of `PlayerGroup` computes the next time, waits until every camera has decoded its frame for it, and then
changes the pictures and the playhead together. A slow decoder makes the next step longer, which skips to a later
keyframe; above 250 ms a step, playback slows down. No tolerance is left to tune. Each media segment is an independent
file with its own initialization section, so it loads and fails alone. Mediabunny parses it, which gives every frame's time.

Live view uses one WebSocket for all tiles, since six HTTP/1.1 connections cannot carry 16 streams. It buffers nothing:
the newest decoded frame is drawn at each screen refresh. If the socket does not open, as behind a proxy without
`Upgrade`, a single camera plays its recording 4 s behind and says so.

The browser tests read the clock that the simulator draws into the picture, because the player's own report of what it
shows would have passed with the old faults too.

## Live view, measured

`make build && cd web && npx vitest run --dir e2e live.benchmark.ts`: headless Chromium without a GPU, beside the cluster and the
simulator on one 32-vCPU AMD EPYC VM that other jobs shared (load average 106 falling to 29; the benchmark ran at nice -10).
One run; median and maximum in ms. Capture to screen is read from the clock in the picture, ends after the frame is drawn,
and includes up to 40 ms until the camera's next frame. The first picture is the GOP's keyframe; a current one is under 500 ms old.

| view | capture to screen | first picture | current picture |
| --- | --- | --- | --- |
| 1080p, 1 s GOP | 82, 103 | 139, 196 | 153, 646 |
| 1080p, 10 s GOP | 86, 106 | 189, 260 | 895, 2,488 |
| 16 tiles of 360p, until the last tile | 133, 272 | 497, 655 | 1,335, 1,972 |

The first version drew the newest frame at every refresh, also while it decoded the GOP that a new viewer receives. At a
10 s GOP and on the wall it then had no current picture within 3 s, and the wall's median was 535 ms. Now a decoder that is
behind draws twice a second. The load differed between the runs (75 to 270 in the first), and the measurement became
cheaper too, so the gain of that change alone is not known. A current picture at a long GOP needs the whole GOP decoded.

## Costs

- With an open GOP, the few frames that lead a segment's keyframe refer to the previous segment and are not shown.
  Exports have them.
- Playback within one GOP of the present downloads the growing segment again and decodes it from its keyframe.

## Found on the way

The H.265 playback test got 100 of 125 frames through HLS. The first guess was ffmpeg's HLS demuxer. The segments
themselves lacked the first GOP: MediaMTX starts a session with a keyframe from before the camera's admission, and the
media segment was clipped to the admission.

## Reverse and fast play

Above 8 times, four cameras would need over 128 Mbit/s and as much decoding, and in reverse each GOP would be decoded from its start for every frame. The player
therefore asks for the keyframe at the playhead, at most 10 times a second, so the cost is the same at every speed. The index's thumbnails would have been cheaper, but are 160 pixels wide, 5 s apart,
and missing where nothing was analyzed. A pause moves the playhead to the picture on the screen.

## Frame steps in tests

Steps were compared with the camera's frame duration, within a quarter or a half. The recorder estimates capture times from arrivals, so on a busy host that measured the host. They are now compared with
the stored times within 2 ms, and a missing frame shows in the number of frames between keyframes.
