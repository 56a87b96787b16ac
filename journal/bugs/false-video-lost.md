# `video_lost` was raised for video that never existed or was readable

ID: storage 14, found by the storage tester. The history tester saw a third trigger once. Both are models.

**Symptom.** A camera's outage became `data_lost` after two decommissions. A held import was listed as lost while it could be read.

**Cause.** The times of missing segments reach to their stored neighbors, so they span outages and imports. Only the former holders' deletion watermarks showed where the segments had ended, and a
node kept one for each camera, which an expiring import replaced.

**Fix.** A node keeps the last expired run of each epoch, and every repair round gives it to the other members, so it outlives the holders. A writer's run, missing or stored, no longer accounts for the time of
an import. That also stops a stored run from withdrawing the real loss of an import within it.

**Not done.** Storing the expired sequence in control: an older leader would drop it, and it would need a write for each expiry.

**Cost.** The watermarks file has more entries of the same format, and is written up to once a second while members compare.

**Tests.** `TestAuditFindsExactlyTheLostVideo`, `TestEveryMemberLearnsWhereTheExpiredVideoEnded`.

## Without a retention

The history tester, a model, got `video_lost` on a cluster with a retention of 0 by adding two machines to one rack, and by stopping one node. The byte budget assumes that copies can be placed evenly, so nodes
evicted their oldest video before it had expired. That is still what the disks hold. Video is now no loss where two members have evicted it, or one while another is silent. Its gap is `disk_full` until the expiry
time passes it. Advancing the expiry time instead was rejected: one small node would stop the repair of every camera (`TestEvictionIsNoLossWithoutARetention`).
