# Held video in a spool was discarded once the video around it had expired

The history tester, a model, suspected it. Its script, in which the gap lies between two epochs, passes without the fix. The storage fixer, a model, showed it in a test for a gap within one epoch.

**Symptom.** An import found no gap for held video, so a capture node would settle its spooled segments without storing them.

**Cause.** Deleted sequences are listed as one range, which spans the gaps between them, and an import fills no missing range.

**Fix.** Within a minute of a hold, an expired or evicted range counts as a gap for an import. A hold keeps its segments, so what is missing there was never stored, or was deleted before it was held.

**Cost.** Such an import can store up to a minute on each side of the hold, which then expires.

**Test.** `TestImportFillsAHeldGapBetweenExpiredSegments`. The case within one epoch was not run on real processes.
