# A drain repeated a walking person's alert

Found by the second alerts tester, a model: 13 of 24 cameras at a substream GOP of 4 s, some without a link.

**Cause.** The new lane's first picture, with the walker in it, became its background. It inherited the true background only behind resting objects.

**Fix.** While an object moves, a lane passes on its whole background. The tester's case then had 0 of 24. A lane that has already imported a
patch ignores a whole background, because a peer that is new too can have a still person in it.

**Cost.** 173 kB for each peer of a new lane whose camera shows motion.

**Tests.** `TestSuccessorFindsTheSameWalker`, `TestWholeBackgroundOfNewPeerHidesNoStillPerson`.
