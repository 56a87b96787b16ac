# A live camera with a clock was reported `frozen`

A regression of [recognizing a freeze behind a clock](bug-periodic-scene-called-frozen.md), found by the alert tester, a model. In 1 of 12 settings, a still scene at
a constant 256 kbit/s became `frozen` 25 s after its sensor noise fell. It is still open (`live-picture-called-frozen`).

**Cause.** The encoder drops the weaker noise, so only the clock changes after a period of noise. That is also how a freeze looks.

**Failed attempt.** Counting a picture as repeated only within 1.5, 1 or 0.6 levels instead of 2.5. Of four encodings of a real freeze behind a clock, the one that is
recognized was then lost at each value. The earlier fix stays: a frozen camera that is called healthy misses everyone, and a wrong report ends at the next motion.

**Test.** The expected failure `TestLivePictureWithClockIsNotFrozenWhenItsNoiseFalls`.
