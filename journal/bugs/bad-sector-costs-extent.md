# One bad sector cost the rest of its extent

ID: storage 11. The storage tester, a model, found it.

**Symptom.** Repair met one unreadable sector in the last copy, copied nothing after it, and 59 of 61 segments were lost with that node.

**Cause.** A read error removed the whole extent from the inventory, which repair uses both to count copies and to find sources.

**Fix.** The unreadable segment becomes an extent of its own, which counts again after a good read. The scrubber verifies that volume next, and a copy job continues
past the segment. Errors of overload, such as EMFILE, mark nothing. A disk that fails writes but still reads is a source for segments without another copy.

**Not done.** Dropping the segment from the index, as for a wrong checksum: the error may be transient. For the same reason an unreadable held segment still keeps its volume.

**Cost.** Two more extents in memory for each unreadable segment.

**Tests.** `TestReadErrorDiscountsOnlyItsSegmentAndOverloadNone`, `TestFailedDiskThatStillReadsIsTheSourceOfTheLastCopy`.
