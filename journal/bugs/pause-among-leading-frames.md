# A pause among a keyframe's leading frames misdated them

**Found by** the history tester's fuzzer, a model's script, on real processes: up to 4 frames of an H.264 camera with intra refresh and B-frames were dated 0.55 s
off, with a smaller time error. A sweep over the position of the pause showed more with H.265's open GOP: errors of 1 s, and every later frame of the session dated early.

**Cause.** The jump before the keyframe counts as a loss, so its decode time is estimated from its own timestamp. The leading frames from before the pause then lay further
back than reordering explains, and were taken for a backward step of the camera's clock.

**Fix.** A frame that lies within the latest advance of the timestamps is reordered. Decode times never go back, and a frame's time error counts from its presentation
time if that is earlier.

**First attempt.** With only the first rule, the decode time returned to before the pause, and the next 10 frames were dated up to 1.5 s late.

**What remains.** The leading frames cannot precede their keyframe's decode time, so they are dated at the end of the pause, with a time error that covers it.
The pause still has the false gap of `pause-or-discarded-frames`.

**Test:** `TestPauseAmongTheLeadingFramesOfAKeyframeIsNoClockStep`.
