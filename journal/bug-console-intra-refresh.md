# The console could not show H.264 with intra refresh

**Found by** the API tester, a model. Playback said that the browser cannot decode, and live view had no picture. `050efbe` has it too.

**Cause.** Such a stream's keyframe is a P picture whose reference the decoder never had, which Chromium treats as fatal. The console's converter handled only I pictures.

**Fix.** The console encodes a gray IDR picture, puts it before the keyframe, and numbers the later pictures from it. A picture is complete after one refresh cycle, so the player
requests each segment together with its predecessor, and shows only the segment's own frames.

**Cost.** Such a camera's playback downloads and decodes everything twice. The first cycle of a live view, after a gap, or of an alert's recorded frame is partly gray, as in other players.
H.265 with intra refresh is not converted, and the tests' Chromium has no H.265.

**Tests.** `web/e2e/open-gop-conversion.test.ts` compares the pictures for three encoder settings. In `open-gop.test.ts`, a picture was 61% gray without the predecessor.
My first limit of 10% gray was wrong, because an eighth of the source is gray.

**Review of that limit.** A second model found that 30% on every fifth step detects a missing predecessor, but accepts a picture of which a sixth is missing. The source
now has no gray, and every step must have no gray pixel.

**H.265 (`console-h265-intra-refresh`).** The expected failure in `open-gop-conversion.test.ts` shows that a clip of x265's second cycle reaches the decoder without a
random access picture. No conversion was attempted: it needs an encoder for a gray H.265 picture, and no browser in the tests could check it.
