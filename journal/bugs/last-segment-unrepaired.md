# The last segment of an offline camera was never repaired

ID: storage 5. The storage tester, a model, found it.

**Symptom.** After one holder's disk was replaced, the segment kept one copy with nothing to repair. After the other's, it was gone without a loss.

**Cause.** Repair and the audit took an open epoch's acknowledged prefix from stored headers, and no header covers its own segment.

**Fix.** Both also use the watermark that the writer has announced to the replica. It is only in memory, which suffices: a running writer announces it again to a
restarted member, and a dead writer's epoch gets sealed. The audit now also sees an open epoch whose video is all gone.

**Cost.** One more field in the audit's answers.

**Tests.** `TestLastSegmentOfAnOfflineCameraIsRepaired`, `TestAuditFindsExactlyTheLostVideo`.
