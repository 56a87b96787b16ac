# A walker in the first copy hid a still person after a crash

Found by a developer, a model, in offline takeovers.

**Cause.** A lane's first picture is its background, and it copies that to the event group within a second. When a walker in it moves on, the lane learns the floor, but
the copy kept the walker for 30 s. A successor then had their ghost, which formed one component with a person who stood on or beside it. With drawn people of 24x60
pixels, offsets of up to 8 pixels gave no alert, and those of 12 to 20 pixels gave two.

**Fix.** The analyzer knows when its last export is outdated: after it has removed a ghost, absorbed an object, followed the camera or started anew. The owner then
replaces the copy within a second, instead of waiting for the interval.

**Cost.** `hazard-line`, whose camera drifts, has 23 to 29 copies in 70 s instead of 3, and `campus` 8. The limit of 16 copies a second for each node is unchanged.

**What remains.** A crash in the second or two before the replacement is that of a [first picture with a person in it](still-person-after-crash.md).

**Test.** `TestWalkerInTheFirstCopyHidesNoStillPersonAfterCrash`.
