# A decommission did not copy a remote spool

**Found by** a developer, a model, by reading. It was reproduced with real stores and repairers on a virtual clock, not with separate processes.

**Symptom.** A record node left the nodeset of a remote spool at once, so it could be erased while those segments had one other copy, or none if both holders left.

**Cause.** A remote spool is an import that is sealed as empty, and repair copies only up to the seal. The capture node also read only from the two holders that its spool file names.

**Fix.** While a member is decommissioning, repair treats every stored segment of such an epoch as acknowledged. The capture node also asks the other members once a holder has left or is dead,
and opens a new epoch for further segments when a member starts to leave.

**Cost.** A decommission also copies unexpired segments of abandoned imports and of spools that were already written again. It copies none while a member runs an earlier release, which would never send its share.
A capture node that is cut off from control does not learn of the decommission, and can still store segments on the leaving node.

**Tests.** `TestDecommissionCopiesARemoteSpool`, `TestDecommissionOfADeadNodeCopiesARemoteSpool`, `TestRemoteSpoolIsReadFromTheCopiesThatADecommissionMade` and `TestRemoteSpoolGetsOneNewEpochWhenAMemberIsDecommissioned`.
