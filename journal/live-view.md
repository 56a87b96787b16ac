# Live view

**Problem.** Live HLS shows recorded segments, so the picture was about 4 s old.

**Path.** The owner offers each frame to a `livefeed.Feed`. A gateway has one connection for each watched stream and a feed of its
own, so both ends use one bounded queue. While a stream has a viewer, its session reads every packet at once instead of every 97 ms.

## The first picture

| option | cost for a camera that nobody watches | result |
| --- | --- | --- |
| Wait for the next keyframe | none | Up to 60 s. |
| Fill the GOP from the recording | none | Main streams only, and recorded times can be corrected, so frames must be matched by their bytes. |
| Keep each stream's GOP | One more copy of every frame, and 125 MB for 250 cameras at a 1 s GOP | Exact. |
| **Keep the GOP of substreams and of long-GOP main streams, and otherwise the keyframe** | One frame a GOP for most main streams | Chosen. A new viewer of such a stream sees a still picture for up to 2 s. |

Retained frames are limited to 4 MiB a stream and 64 MiB a process. These options were compared by arithmetic, not built.

## Transports

- WebRTC needs UDP ports and ICE through the operators' proxies, and would bypass the send window.
- One `live.mp4` for each tile passes a browser's six HTTP/1.1 connections, so the console uses one WebSocket.
- gortsplib's server queues single packets and drops them when its queue is full, and the send window needs whole chunks. The
  gateway uses the library's parsers and packetizers under a session of its own, over TCP only.

## Beside MediaMTX

`make build && cd web && npx vitest run --dir e2e live.benchmark.ts`: headless Chromium without a GPU, the cluster, the simulator and
MediaMTX 1.17.1 (WebRTC, Chromium's default jitter buffer) over loopback, on 10 pinned cores of a 32-vCPU AMD EPYC VM. Both pull the same
simulated cameras and are measured alternately. Each view opens at five evenly spaced phases of its GOP. Capture to screen is read from
the clock in the picture, 8 times a tile, and excludes a real camera's encoder and the monitor. Cells are the medians of three runs,
then the maximum of all, in ms.

| view | capture to screen | MediaMTX | first picture | current picture | MediaMTX, first picture |
| --- | --- | --- | --- | --- | --- |
| 1080p, 1 s GOP | 50, 54, 46; 55 | 59, 62, 72; 78 | 76, 94, 89; 109 | 185, 190, 181; 588 | 560, 559, 559; 961 |
| 1080p, 10 s GOP | 32, 35, 29; 35 | 40, 43, 34; 52 | 91, 99, 112; 146 | 502, 537, 747; 1,113 | 5,187, 5,191, 5,195; 9,199 |
| 16 tiles of 360p | 75, 66, 70; 95 | 58, 60, 54; 114 | 258, 263, 220; 303 | 393, 445, 317; 513 | 1,213, 1,217, 1,210; 1,283 |

The first picture is the last keyframe. A current one is under 500 ms old, as MediaMTX's first is. MediaMTX has the lower median on the wall.

In the first run, a keyframe over 3 s old was drawn but covered by "Loading…", so the figure counted a picture that nobody could see. It is now
shown with a label. In a GOP above 4 MiB, a viewer who arrives after that size waits for the next keyframe. By the code, the gateway reports
the stream as silent if that wait passes 4 s; this was not run.
