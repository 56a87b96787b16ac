# A retention for each camera

**Problem.** Metros keep most cameras for 14 days and some for 30 to 90. Deletion had one authority, an expiry time that control commits, and about 20 places compared video with it.

| option | why not |
| --- | --- |
| Record nodes subtract each camera's extra retention from the cluster's expiry time | Impossible when the cluster has no retention, and wrong across unconfirmed clock steps |
| An expiry time in each camera | 6,000 writes to etcd every 10 minutes |
| **An expiry time for each distinct value, in the settings** | Chosen. One write as before. The limit of 8 values also bounds the files that a commit fsyncs. |

`Settings.ResolveCamera` returns the settings as they apply to one camera, so readers, repair and the loss audit kept their logic. A value without an entry expires nothing.

**A lengthening** would move the camera's expiry time back by 76 days, and the audit would then list what had expired as lost. The camera therefore stores its former expiry time as a floor.
If it comes from a cluster without a retention, the floor only excuses missing video and deletes none, because record nodes still keep what the byte budget has expired.

**A fault of my first version,** found by rereading it. After the cluster's retention is lengthened, its expiry time stands still at a value from the shorter one. A camera that then gave up its own
retention for the cluster's longer one needed no confirmation, and adopted that time: 14 days of video became one. It now ignores the cluster's expiry time until that advances.
`TestRandomChangesOfRetentionsNeverExpireVideoEarly` checks random histories of changes against a model. The deletion simulation, with its restores, clock steps and partitions, passes 150 seeds in which one
camera's retention changes.

**An omitted field** first meant the cluster's retention, as for most fields of a PUT. A tester, a model, showed that a script which predates the field then silently lengthened a legal limit, or got 409 forever.
It now keeps the stored value, which the leader fills in.

**A restore** from before a lengthening would expire that video once the cluster's retention is confirmed. Record nodes have each camera's retention with the revision of its change, and the later one wins.

**Admission** adds the peak of each retention, which overstates the total only if the peaks come at different times. Disk space now reserves the largest failure domain also when the cluster has no
retention, since cameras can have one.

**A longer cluster retention that the disks cannot hold** was saved without a word. Requiring a confirmation would make a script fail to protect video, so it applies, and the reply has `shortage_bytes`.

**Found by an existing test.** Tiers are assigned at the write ([deletion classes](deletion-classes.md)), so a node that was cut off from control while a bitrate was raised took the new video for excess.
While a node has no connection to control, no camera enters a higher tier.
