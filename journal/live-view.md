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
