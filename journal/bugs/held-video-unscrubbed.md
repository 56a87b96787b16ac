# Held video was never scrubbed again

ID: storage 7. The storage tester, a model, found it.

**Symptom.** A flipped bit in held video was not found in four scrub periods, and a second one lost the segment.

**Cause.** The scrubber started again only when no volume had a higher ID. With a retention below the scrub period there always was one, and held volumes have the lowest IDs.

**Fix.** A cycle covers the volumes that existed at its start.

**Cost.** None: the rate is unchanged.

**Test.** `TestHeldVideoIsScrubbedWhileTheDiskRecordsFasterThanItScrubs`.

**The script.** The finder's script flips the middle byte of the oldest volume. Since a hold keeps a few more segments, that volume can have two, and its middle is then padding, which nothing
reads: 2 of 4 runs reported the bug, and in the one that was inspected the byte was padding. A copy flips a byte of the first segment's body instead.
The copy passes twice on today's code and reports the bug on `050efbe`.
