# The motion detector

Detectors are stateless, but background subtraction is not. Sending the picture and its background would take 690 kB a
frame at 640x360. The background therefore stays on the capture node, which sends a 1.8 kB mask. The model costs 0.56 ms
a picture, or 0.003 cores per camera, beside 0.037 to 0.040 for ffmpeg with H.264 and 0.059 with H.265 (100 cameras on a
shared machine). Decoding dominates, so the Go code was not tuned.

ffmpeg gets fragmented MP4 rather than Annex B, whose parser must wait for the next frame and which carries no
timestamps. A test checks that each picture comes out before the next frame goes in.

## What failed

- A gain and offset fitted to the whole picture raised 9 false objects in a test scene at 1.6 times the exposure. The first
  guess was that clipped cells biased the fit. Leaving them out changed nothing: the fit was right (1.593), and the errors
  were cells that straddle a clipped area. The threshold now grows by a quarter of the predicted change.
- Without zones, the simulator's on-screen clock raised alerts (a box of 8 by 4 cells, against a minimum of 29 cells). A
  larger minimum would miss distant people, so only single text lines near the top or bottom are ignored.
