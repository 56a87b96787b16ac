# The console could not decode H.264 with open GOPs (J35)

**Found by** a model, in the browser. Recorded parts failed, and live view of x264's `open-gop=1:b-adapt=0` showed no frame at all.

**Cause.** A decoder that starts at a keyframe other than IDR lacks the references that the next pictures release, which Chromium treats as fatal
(seekable-exports.md).

**Fix.** The console rewrites slice headers: that keyframe becomes an IDR picture, `frame_num` and the order count restart at it, and operations that release
older pictures are removed. Stored video and exports keep the camera's bytes. The first version still had one decoder error in each live view, which begins with a lone
keyframe and a gap; a gap in `frame_num` now restarts the decoder.

**Cost.** Such a clip is muxed again in the browser, for which the bundle grew by 103 kB. Interlaced video is not rewritten.

**Leading frames.** Each 2 s clip is decoded by itself, so the frames that follow its keyframe in decode order and refer to the previous GOP were omitted: a step jumped 80 ms.
Once a camera's clip starts without an IDR picture, the player requests each segment with the first 500 ms of the next, and ends the clip before that segment's keyframe.
Prepending the previous segment was rejected unbuilt, because it doubles the decoding. Cost: a quarter more download for such cameras, and one reload when the first is recognized.
H.265 is recognized too, but the tests' Chromium cannot play it.

**Tests.** `web/e2e/open-gop-conversion.test.ts` compares every picture for five encoder settings, and `open-gop.test.ts` runs Chromium. Its step test failed before the overlap.
