# A decommission did not wait for the copy of a node's events

**Found by** the operator tester, a model, by reading. It was reproduced in control's test harness, not on real processes, where a small event database is copied sooner than the video.

**Cause.** A running record node was removed once its video had moved. The event group drops removed nodes from the quorum that new members copy, so two members that left together could take alerts and audit entries with them.

**Fix.** A running node stays `decommissioning` while it is a member of the current or the previous group. The progress names the members that have yet to copy.

**Cost.** A decommission also lasts as long as that copy.

**Test.** `TestRecordNodesAreRemovedOnlyOnceTheirEventsAreCopied` fails without the fix.
