# A decommission discarded the keyframe of a hold

ID: storage 13. The storage tester, a model, found it.

**Symptom.** A hold's keyframe was in the previous epoch. After its holders were decommissioned, the held video could not be exported.

**Cause.** Expiry keeps the last keyframe before a hold in every epoch. Repair did so only where a local run contained the hold's start.

**Fix.** Repair uses the rule of expiry. A member with a later keyframe would delete such a copy as often as it was made, so the source first asks the members whose video is
nearer to the hold, and takes the latest keyframe.

**Cost.** One call for each such member and hold, only while the epoch lacks a copy.

**Test.** `TestKeyframeOfAHoldIsRepairedWhereverTheHoldStarts`.
