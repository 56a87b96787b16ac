# A faint periodic change was `frozen`, and a clock hid a frozen picture

The first is a regression of [the fix for blind cameras](blind-camera-healthy.md), found by the second alerts tester, a model. The second is part of J37.

**Cause.** Any faint cycle of pictures counted as an encoder's, and any change of the clock as the scene's. One picture sequence cannot settle either:
a clean camera's empty scene with a clock equals a frozen one with a clock.

**Fix.** A change of a tile's mean is the scene's, and ends a cycle. A cycle, or a change only in the top or bottom sixth, counts as frozen only if the
picture had sustained noise until then: changed cells in tiles whose means stay.

**Measured.** 36 clips: two scenes, three x264 settings, six cases. A faint flash was `frozen` in 4 of 6, and now in none. A freeze behind a clock was
found in none of 6, and now in 4, after 20 s. No live clip (clean, noisy, or with a GOP of 40 s) is `frozen`.

**Cost.** A camera with a clock whose noise vanishes entirely for 20 s, keyframes included, is `frozen` until something moves. One without a clock always was.

**What remains.** The other two clips have a constant 256 kbit/s. Their encoder never repeats a rendition, so the noise history sees no end of noise, with or
without a clock. A picture that is already frozen at a lane's start has no history.

**Failed attempt.** On 32 other frozen clips, of which 16 are recognized, a rendition was allowed to repeat within 5 levels instead of 2.5. Only 13 were recognized then.
At 256 kbit/s a frozen picture's keyframes differ by 0.4 to 0.8 levels (root mean square) and a live one's by 0.45 to 0.65, so no threshold separates them.

**Tests.** `TestOnlyEndOfNoiseMakesClockOrCycleFrozen`, `TestLivePicturesThatAlternateAreNotFrozen`; the expected failure
`TestPictureThatIsFrozenFromTheStartBehindClockIsRecognized`. The case "frozen and encoded" moved to the first. Its fake encoder raised the mean by 3 levels,
which is a flash, and its live phase had no fresh noise.
