# Why a segment takes 240 ms to store

## Problem

`segment.storage`, from a segment's end to its acknowledgement, took 240 ms at 10 frames/s on an idle cluster. Its limit is 101 ms.

## Trace

Each wait was removed by itself: 24 cameras, one capture and four record nodes, tmpfs, a crowded host, two runs of 10 s each.

| removed wait | median, ms | gain |
| --- | --- | --- |
| None | 246, 245 | |
| The keyframe that ends the segment waits for the next frame, because the marker bit is not trusted | 121, 146 | 112 |
| The main stream's socket is read every 97 ms | 204, 194 | 46 |
| A record node reads the segment, and then the watermark, every 48.5 ms | 201, 196 | 47 |
| The capture node reads their two answers every 24.25 ms | 234, 224 | 16 |
| The commit interval | 224, 250 | 8 |
| All five | 5, 6 | 240 |

## Decision

Nothing changes. The first row is the frame interval that the limit already counts, and it keeps a camera with a wrong marker bit from splitting a frame. The others are the price of
[the shared tick](shared-tick.md), which saves wakeups, and together they are 6% of the 2 s that the lag may take. The work itself takes 5 ms.
