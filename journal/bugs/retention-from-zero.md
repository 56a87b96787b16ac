# A change of the retention from 0 deleted unexpired video

IDs: storage 2, operator 2. The storage tester and the operator tester, both models, found it independently.

**Symptom.** On a default cluster with full disks, `retention set 14d` announced "0 B". Seconds after the confirmation a third of the video was gone, as `expired`.

**Cause.** With a retention of 0 the expiry time follows the byte budget, and record nodes keep the video before it until they need the space. Any other
retention deletes that video at once. The expiry time never moved back, and the usage reports left that video out.

**Fix.** `setRetention` lowers the expiry time to what the new retention gives, and keeps the old one as `LostExpiryTime`, so that video which is already
deleted is no loss. Record nodes report expired volumes in buckets of their own, and the estimate counts them. The confirmation also says when alerts would
be kept for less time.

**Not done.** Lowering the expiry time whenever the byte budget grows: the old nodes would then be full of unexpired video, and evict.

**Cost.** Up to 32 more buckets in a record node's heartbeat.

**Test.** `TestRetentionAfterZeroExpiresOnlyWhatItsConfirmationStates`.

**Regression, found by the second storage tester, a model.** `LostExpiryTime` also hid the later eviction of the video that had become unexpired. Nodes now report where their evictions of unexpired video start, the audit
lists those whatever an earlier expiry time was, and the confirmation says when the disks will not suffice (`TestAuditFindsExactlyTheLostVideo`).

**Destroyed video.** `LostExpiryTime` also hid the destruction of that video. The watermarks cannot tell it from deleted video, because members adopt the expired runs of video that is still stored. The audit now
notes with each camera which intervals were stored after the change, and a missing part of those is a loss. The inventory's runs would not do: they span outages, which would become losses as the video before
them expires. It costs one write for each camera, and keeps a camera's 256 longest intervals (`TestDestroyedVideoThatANewRetentionMadeUnexpiredIsALoss`).
