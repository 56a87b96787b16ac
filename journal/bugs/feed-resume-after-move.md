# A feed could not resume after one of its cameras had moved

**Found by** the clients tester, a model. `alert watch --camera c0,c1` got 403 at its next reconnection once c1 had left the user's site, and missed c0's alerts.

**Cause.** The filter was checked against the cameras' present sites, although the stream checks each event's own.

**Fix.** A resumed feed may name a camera that has been in one of the caller's sites. A new feed is still refused, since it would otherwise be silent for that camera without a reason. No cost.

**Test.** `TestFeedResumesAfterOneOfItsCamerasHasLeftTheSite` fails without the fix.
