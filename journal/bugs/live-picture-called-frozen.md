# A live camera with a clock was reported `frozen`

A regression of [recognizing a freeze behind a clock](periodic-scene-called-frozen.md), found by the alert tester, a model. In 1 of 12 settings, a still scene at
a constant 256 kbit/s became `frozen` 25 s after its sensor noise fell. A part is still open (`live-picture-called-frozen`).

**Cause.** The encoder drops the weaker noise, so only the clock changes after a period of noise. That is also how a freeze looks.

**Failed attempt.** Counting a picture as repeated only within 1.5, 1 or 0.6 levels instead of 2.5. Of four encodings of a real freeze behind a clock, the one that is
recognized was then lost at each value. The earlier fix stays: a frozen camera that is called healthy misses everyone, and a wrong report ends at the next motion.

**Fix.** The size of the differences does not separate the cases: their root mean square is 0.38 levels for weak noise and up to 0.4 for a recognized freeze. Their
extent does. Weak noise changes at least 80% of the cells between two checks, and an encoder that refines a recognized freeze at most 69%, after its first seconds.
A picture in which three quarters of the cells have changed slightly, and none by more than 2.5 levels, is now live, with or without a clock. The first version lacked the second condition,
and lost the freeze of an earlier reproduction, whose renditions at 256 kbit/s form a cycle (`TestCycleOfRenditionsWithFaintDifferencesIsFrozen`).

**Measured.** x264 clips of two scenes at 128 kbit/s to 1 Mbit/s and two constant qualities. Of 24 live ones whose noise falls from 10 to 2, 7 were `frozen`, and now none.
The same 16 of 32 freezes are recognized, one of them 3 s later. On real processes, none of the tester's 12 settings is `frozen`.

**Cost.** 38 kB for each camera.

**What remains.** A still picture without any noise has the bytes of a frozen one: 7 of 8 such clips are `frozen`, before and after.

**Tests.** `TestFaintNoiseIsLiveUntilItEnds`; the expected failure `TestLivePictureWithClockIsNotFrozenWhenItsNoiseFalls`.
