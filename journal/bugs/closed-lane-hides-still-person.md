# A crash soon after a move hid a still person

A gap in [the scene copy](still-person-after-crash.md), found by the alert tester, a model. Cameras moved, a person entered a disarmed zone and
stood still, and the new owner was killed. The first node got the cameras back within 2 minutes, and raised no alert at the arming.

**Cause.** That node still had the scene of its closed lane, which had ended before the person came, and therefore did not read the event group's copy.
Any imported patch, such as one of litter, also made the analyzer refuse the whole copy.

**Fix.** The closed lane replaces the copy only if the camera has not moved since. The copy fills the background outside the areas of earlier patches.

**Cost.** One more read from the event group in that case.

**Tests.** `TestNodeThatGetsItsCameraBackInheritsTheCrashedOwnersScene`, `TestCopyThatShowsStillPersonKeepsTheirEarlierPatch`.
