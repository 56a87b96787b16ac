# The decommission of a node with a failed disk returned while its video had one copy

ID: storage 9. The storage tester, a model, found it.

**Symptom.** The command succeeded after 17 s, with half of the segments on one machine.

**Cause.** A node left a nodeset when its own inventory was replicated. A failed, missing or erased disk gives an empty inventory.

**Fix.** A leaving node asks every member, and stays while any of them has a retained segment without two staying copies. It cannot tell which of a
partner's segments have expired, so each member answers with the retained spans of its last round; without them everything counts. A node with a failed disk also waits
for members that are down, unless they are declared dead.

**Cost.** A decommission also waits for the repair of its epochs' other copies.

**Test.** `TestNodeWithoutItsCopiesLeavesOnlyOnceItsPartnerHasReplacedThem`.

**Regressions, found by the second storage tester, a model.** Partners of the previous release report no retained spans, so their expired video blocked a decommission; they now count only if the leaving node has lost copies.
A node with a hung disk tried to read the index for video that the others had expired (`TestNodeWithAHungDiskLeavesAlthoughItCannotDeleteExpiredVideo`).
