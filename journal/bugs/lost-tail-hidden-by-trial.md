# Part of a lost tail was listed as a failover

**Found by** the developer who repeated the tests, a model, in one of 18 runs of `TestVideoSurvivesTheLossOfItsOwnerAndBothHolders` with the camera paused. The owner and both holders had died, and the
holders were decommissioned. Acknowledged, lost video was `data_lost` for 2.9 s. Then came 1.5 s of the successor's video, and then 2.5 s of `capture_failover` that had been acknowledged too.

**Cause,** by reading and then in a unit test. The successor had received the camera for a moment during the pause. Its first run therefore began inside the lost tail and spanned a hole. The audit removes
each stored run from a camera's losses, and a run does not show its holes.

**Fix.** For the part of a lost tail from before an epoch opened, the audit asks that epoch's members which frames they store, and removes only those. The query and the answer have one optional field each.

**Cost.** While the members are of an earlier release, such frames stay in the listed loss, although they are served. The first audit after their upgrade removes them.

**Tests.** `TestLostTailRemainsInAHoleOfTheSuccessorsFirstRun` fails without the fix. `TestInventoryListsTheStoredPartsOfALostTail` shows the record node's answer. The rare run on real processes was not repeated.
