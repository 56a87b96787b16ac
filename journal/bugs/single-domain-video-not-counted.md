# The status did not count an open epoch's video in one rack

The storage tester, a model, found it.

**Symptom.** After one rack's disks stalled for 4 s, up to 128 segments had both copies in the other rack for 110 s, and `single_domain_bytes` was zero.

**Cause.** Repair looked at failure domains only in final epochs, and the epoch stays open for the minute in which it may bypass the stalled rack.

**Fix.** Such video is counted in an open epoch too, if its nodeset has a member in another domain. It is still copied only once the epoch is final. Like every backlog, it is
as of the last round of repair. An idle node starts one each minute, which left the count at zero for that long, so it now starts one every 4 s while an open epoch accepts both copies in one of its domains. The fix was not run on real processes.

**Cost.** An index read and a call to control in each round that finds such video.

**Tests.** `TestVideoOfAnOpenEpochInOneDomainIsCountedButNotCopied`, `TestVideoThatAnOpenEpochStoresInOneDomainIsReportedWithinSeconds`.
