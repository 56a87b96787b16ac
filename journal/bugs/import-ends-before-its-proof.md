# An import dropped its last frames

**Found** by seed 1103 of `TestOwnerChangesBetweenRunningNodesLoseNoFrame`, after a change of the timers' phases. One frame was missing, in a listed gap of 1 ms.

**Cause.** A former owner imports up to its successor's first keyframe. Without a proof of that edge, it stops at the first frame whose time is after the gap. Times are upper bounds, so
a session that dates frames later than the successor's loses that difference: six frames at 300 ms. The proof was one segment away, since the keyframe was still in the former
owner's open segment. The importer waited for a growing run only if *all* its frames fitted.

**Fix.** It now also waits while the run's newest frame may precede the gap's end. `TestImportWaitsForTheKeyframeThatProvesItsEnd` fails without that.
