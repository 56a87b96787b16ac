# An open GOP's first frames were stored twice at a move

**Found by** a fixing model in a fuzz run. With cameras that send their last GOP to a new session and discard frames just after a keyframe, four drains gave 26 of 36 such a duplicate.

**Cause.** A join recognized a keyframe by its hash and decode time. A session that begins at a CRA picture does not know of its three leading pictures, and estimates that time 120 ms later,
which exceeds the time error. Usually a later keyframe proves the join. Before a gap there is none, so the successor imported the frames as new.

**Fix.** Keyframes with equal hashes also match if their presentation times may coincide, which no session estimates.

**Test.** `TestKeyframeWithAnotherDecodeTimeIsNotStoredTwice`.
