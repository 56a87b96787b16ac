# An expired import made the rest of its gap `data_lost`

**Symptom.** A run whose machines had under a third of a core each reported 11 s of one camera as `data_lost`, from the expiry time to the camera's next segment. No node had failed.

**Cause.** Sequences before an epoch's first stored segment count as deleted if a member's last deletion covers them. A member reported one deletion for the whole camera, the one that ends latest. When an
import lies in a gap of an epoch and expires, that deletion is the import's, and says nothing about the epoch. So the part of the gap that the import had not filled was `data_lost` until the expiry time passed it,
and a read by ID of the epoch's expired segments failed as lost, not as expired. A test reproduces this; the run's logs are too coarse to prove that it was the same case.

**Fix.** The store already kept each epoch's last expired run. A member now adds its sequence to the deletion that it reports.

**Why only if it ends before that deletion.** A run can count as expired while it is still stored. Its sequence would then also excuse held video on two silent members, which must be reported as unavailable.

**Eviction** had the same effect, since it left no such run. The store now keeps each epoch's last evicted run too, as further entries of the same file
(`TestEvictionOfAnImportKeepsTheEvictedSequenceOfItsWriter`).
