# Video at a bitrate that control had lost counted as excess

**Found by** the storage developer and the control tester, both models, by reading.

**Cause.** A restored state says that a camera's bitrate has not changed since before the backup. A record node believed that, compared video at a later, higher rate with the old budget, and evicted it from a nearly full disk.

**First fix.** After a record node's restart, a budget's interval started no earlier than the control generation. A reviewer, a model, concluded by reading that only `recover-quorum` starts a generation. That was wrong: `restore` starts one too.
The fix did miss a control node that starts on an old disk, which has no new generation, and a running record node that was cut off while the rate was higher. Its test set the store's policy directly, and could show none of this.

**Fix.** A record node's view has `Settings.ChangesLostUntil`, the end of the latest range of lost revisions, which control already keeps for lost epochs. The node treats it as a change of every camera. Earlier releases ignore the field, and
under their leaders no camera has a known time of change.

**On real processes,** one run each, with a raise from 0.5 to 8 Mbit/s and nearly full disks: a restore cost 9 s of video before the first fix, and an old disk cost 9 s with it. Neither costs any now.

**Cost.** After a record node's restart, excess from before the loss cannot be proved.

**Test.** `TestVideoOfARateThatControlLostIsNotExcess` connects the controller, a watcher, the follower and a store. Four of its six cases of a loss fail with the first fix. After a plain election it expects the eviction.
