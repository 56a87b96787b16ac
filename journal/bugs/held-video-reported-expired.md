# Held video whose holders were down was answered as expired

IDs: storage 12, found by the storage tester, and part of console 27, found by the console tester. Both are models.

**Symptom.** The segment list was empty, reads gave 410 and a new hold was refused, until the nodes returned. Conversely, the list of unreachable video included expired time.

**Cause.** A reader applied any member's deletion watermark to all earlier video. Holds survive that watermark, and an eviction says nothing about other members.

**Fix.** While a member is silent, only unheld video before the expiry time is reported as deleted, and the rest is `unavailable`. A read by ID lacks the segment's times, so it keeps 410 while only
one member is silent. The list of unreachable video omits unheld time before the expiry time.

**Cost.** While a member is down, a list that includes evicted video of its epochs fails with 503 instead of omitting that video.

**Regression, found by the history tester, a model.** A hold that ended in a gap got 503 without any one member, once the later video had expired. Missing sequences are dated from the last listed segment, so
they seemed to span the held part of the gap. With one silent member, only the part of a hold in which control has seen video now counts. Test: `TestHoldThatEndsInAGapIsAvailableWithoutOneMember`.

**A hold within a gap.** A hold without any video has an empty `Stored`, as does one that control has not audited yet, so the reader answered 503 for both. An audit now sets `Hold.IsEmpty` once the interval has passed and
every member has answered without video, and clears it when video appears. Until that audit, or if an earlier release drops the field, the answer stays 503. This was not run on real processes.
Tests: `TestHoldWithinAGapIsAvailableWithoutOneMember`, `TestHoldIsEmptyOnlyOnceEveryMemberLacksVideoOfItsWholeInterval`.

**Test.** `TestSilentMembersMayHaveHeldOrUnexpiredVideoThatAnotherHasDeleted`.
