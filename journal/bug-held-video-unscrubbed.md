# Held video was never scrubbed again

ID: storage 7. The storage tester, a model, found it.

**Symptom.** A flipped bit in held video was not found in four scrub periods, and a second one lost the segment.

**Cause.** The scrubber started again only when no volume had a higher ID. With a retention below the scrub period there always was one, and held volumes have the lowest IDs.

**Fix.** A cycle covers the volumes that existed at its start.

**Cost.** None: the rate is unchanged.

**Test.** `TestHeldVideoIsScrubbedWhileTheDiskRecordsFasterThanItScrubs`.
