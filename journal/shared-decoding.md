# Decoding and the model

## Problem

One ffmpeg process per camera cost 0.05 cores, 54 MB and four pipes, and overload did not reduce it. A stock model needed a
server and decoding code of the user's own. With YOLOX-Nano a camera cost about 0.23 cores.

## Decoding

Probes with 40 streams of 640x360 at 25 fps and 1 Mbit/s:

| design | cameras per core | MB per camera |
| --- | --- | --- |
| ffmpeg per camera, raw output and JPEG output | 29 to 32, 23 to 24 | 57, 60 |
| libavcodec workers (chosen) | 32 to 36, against a ceiling of 46 | 5 |
| keyframes only: finds half of the entries | 354 to 510 | |

Packet sizes and motion vectors showed a distant walker in at most 27% of frames, and skipping the loop filter lost 3 of 212
entries, so every frame is decoded. Workers gain fairness and memory, not speed.

- The libraries are loaded with purego in a second program, so faircam stays static and both cross-compile without a C compiler.
  Only struct fields that are stable from FFmpeg 4.4 on are read.
- A stream keeps its frames since the last keyframe. That one mechanism serves a worker's crash, a hang and rebalancing.
- Shedding happens at a keyframe, when the backlog has waited 400 ms. Dropping earlier would idle the worker until that keyframe.
- The ffmpeg process remains for a stream that crashes a worker twice, and for installations of the single binary.

## The model

| step, in probes | cameras per core |
| --- | --- |
| decoding and YOLOX-Nano at 416x416 | 4.6 to 5.7 |
| the graph rewritten for 416x256 | 7.4 to 8.4 |
| running only on a change in the zones: `campus`, an empty zone | 12 to 13, 22 to 23 |

A change test on the whole frame passes 96% of a busy platform's frames, and one on the zone 8%. While nothing changes, the last
result is applied again, so a person who stands still stays tracked. Batches gain nothing on a CPU, so a batch's pictures go to
different processes. A crop around the zone would save a further third, but a person's height above the zone is unknown and the
tracker needs the rest of the picture; it was not built.

Pictures travel as raw YUV at the model's size (146 kB for YOLOX-Nano) instead of JPEG, which had cost a quarter of the decoding
rate. That is 5.8 Mbit/s per camera while its zone changes.

On a running cluster (`make benchmark-footage`, three runs, all CPU time of the capture and detect nodes):

| | 25 fps | 5 fps |
| --- | --- | --- |
| the model on `campus` | 13.7 to 13.9 | 16.3 to 16.7 |
| the model with an empty zone | 26.0 to 26.1 | 37.4 to 38.1 |
| the model on `hazard-line`, whose drift changes the zone in 91% of samples | 8.0 to 8.1 | |
| `motion` | 28.5 to 28.8 | 43.8 to 45.4 |
| the decoders alone | 45 to 46 | 95 to 101 |
| plain ffmpeg, unpaced | 54 to 60 | 107 to 121 |
| plain ONNX Runtime on every sample, without decoding | 8.2 to 8.5 | 8.2 to 8.5 |

## Model servers

Triton's `max_batch_size` is not in the protocol's metadata, and binary tensors are not always advertised. Both are now learned
from refusals: a refused batch is halved, and JSON is tried only if binary is refused. `[N,K,6]` is refused as ambiguous when K is
a grid size of the input, or when a class is not an integer.
