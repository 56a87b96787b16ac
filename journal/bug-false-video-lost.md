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
