# A standby could not continue an intra-refresh camera

**Found by** the capture tester, a model. A `critical` x265 camera lost 1 s at a failover, and had a false gap at a drain.

**Cause.** For 65 s after an IDR picture a session marks no refresh cycles, while a later session does. The log and the standby had no keyframe in common to prove
their join. The test also stored a frame twice.

**Options.** Marking cycles after an IDR picture would give ordinary cameras that repeat their parameter sets more false keyframes.

**Fix.** A join compares its keyframes with every stored frame that has an SPS, whether or not its writer marked it. Stored video is unchanged.

**Cost.** A join hashes those frames.

**Tests.** `TestStandbyContinuesAnOwnerThatDidNotMarkItsRefreshCycles`.
