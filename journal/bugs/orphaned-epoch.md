# An epoch that nobody sealed blocked repair and every decommission

IDs: storage 16, operator 8, history 5. Three testers, all models, found it independently.

**Symptom.** A capture machine died, and its camera was removed before the failover. A later `decommission` of a record machine never returned, and that
camera's video was not repaired. A capture machine that died during an import had the same effect.

**Cause.** Only a final epoch can change its nodeset. A takeover seals an admitted camera's epochs, but imports and the epochs of a removed camera were
sealed only by the node that had opened them.

**Fix.** The leader's scan makes a running capture node the owner of such an epoch when its owner is down or removed. That node seals it with the usual
fence. Two like cases are fixed too: a removed camera's provisional seal is completed after its sealer restarts, and a writer seals an open epoch that a recovery of
control has inserted below its own.

**Not done.** Sealing from inventories in control: that skips the fence and can drop acknowledged segments.

**Cost.** An import of a node that is falsely suspected is aborted and repeated.

**Tests.** `TestEpochsThatADeadCaptureNodeLeftOpenGetARunningOwner`, and those of `videolog/abandoned_epoch_test.go`.
