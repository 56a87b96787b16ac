# A camera that alternated between SPS identifiers kept its first parameters

**Found by** a model, reading the code. After a switch to SPS 1, frames still named SPS 0, whose size went into initialization sections and analysis.

**Cause.** The set with the lowest identifier was taken, and the search for discarded frames used the set that had changed last.

**Fix.** A keyframe's slice names its PPS, and that its SPS. Both users follow it.

**Tests.** `TestParametersFollowACameraThatAlternatesBetweenTwoSPSIdentifiers`.
