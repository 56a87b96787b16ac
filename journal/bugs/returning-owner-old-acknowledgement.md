# A returning owner reported an old `acknowledged_until`

**Found by** a fixer, a model, on real processes: cameras showed 14 to 31 s of lag for a moment after a move.

**Cause.** A former owner that stood by kept the end of its own last epoch, and reported it from its next assignment until its takeover.

**Fix.** Without a writer, a value that another node's writer has passed is marked as provisional. The API then omits it, as it does for a first owner before its takeover.

**Test.** `TestOwnerThatReturnsDoesNotPresentItsEarlierAcknowledgement`.
