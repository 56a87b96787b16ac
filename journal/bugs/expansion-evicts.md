# Added machines stayed empty while the old ones evicted

ID: storage 4. The storage tester, a model, found it.

**Symptom.** Three record nodes joined eight, and the retention grew to match. The old nodes evicted while the new ones were a third full.

**Cause.** Full nodes leave the ring only if the others have two thirds of the capacity. Otherwise nodesets ignored space, and some had only full members.

**Fix.** The spare members of a nodeset complete a write quorum that has space, and an epoch without one is renewed. Writers already move to such members before they evict. A node counts as full
from 3% of available space instead of 1%, which leaves time for the renewal.

**Not done.** Weights by free space, which would need continual writes to control.

**Cost.** One more epoch for each affected camera.

**Test.** `TestEveryNodesetHasAWriteQuorumWithSpace`.
