# The console could not show H.264 with intra refresh

**Found by** the API tester, a model. Playback said that the browser cannot decode, and live view had no picture. `050efbe` has it too.

**Cause.** Such a stream's keyframe is a P picture whose reference the decoder never had, which Chromium treats as fatal. The console's converter handled only I pictures.

**Fix.** The console encodes a gray IDR picture, puts it before the keyframe, and numbers the later pictures from it. A picture is complete after one refresh cycle, so the player
requests each segment together with its predecessor, and shows only the segment's own frames.

**Cost.** Such a camera's playback downloads and decodes everything twice. The first cycle of a live view, after a gap, or of an alert's recorded frame is partly gray, as in other players.

**Tests.** `web/e2e/open-gop-conversion.test.ts` compares the pictures for three encoder settings. In `open-gop.test.ts`, a picture was 61% gray without the predecessor.
My first limit of 10% gray was wrong, because an eighth of the source is gray.

**Review of that limit.** A second model found that 30% on every fifth step detects a missing predecessor, but accepts a picture of which a sixth is missing. The source
now has no gray, and every step must have no gray pixel.

**H.265.** WebCodecs starts it only at a random access picture. The console encodes a gray picture for each reference that the keyframe lists: a CRA picture, which can have any order count,
and then intra pictures that keep it. The camera's slices therefore stay unchanged. x265 lists two or three references even with `ref=1`, so one gray picture would not do. Only a stream that
starts without a random access picture takes this path.

The tests' Chromium has no H.265, so **no browser has decoded the result**. `open-gop-conversion.test.ts` gives it to ffmpeg for six encoder settings, and fails at any logged error, such as a missing reference.
I expected identical pictures after one cycle, as with x264. With x265 the mean error of the luma fell from about 50 of 255 to between 0.2 and 9 in three cycles, and never to zero; I attribute that to
its refresh, which lets unrefreshed pixels in. The test therefore requires a third of the gray picture's error. x265 writes no PCM, long-term references or predicted reference sets, so that syntax is untested.
