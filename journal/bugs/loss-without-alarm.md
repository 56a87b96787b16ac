# No loss was listed while any member of an epoch was down

IDs: J8, from this journal, and part of storage 18, found by the storage tester, a model.

**Symptom.** With a rack down the other nodes evicted unexpired video, and the loss list stayed empty until that video had expired.

**Cause.** The audit judged an epoch only when every member had answered.

**Fix.** Video that no answering member has is a loss once one of its two copies is known to be gone: a member has evicted that time, or the members that have been down for a minute contain no write quorum.
Such a loss is provisional. When the member returns, only what is still missing and unexpired stays listed. If it is declared dead, all of it stays.

**Failed attempt.** Without the provisional flag, video that expired on a stopped node stayed listed for good. So did naming only one of several silent members, and trusting a restored backup that the member had never returned. The deletion simulation reported all three.

**Cost.** Such a loss can be listed for video that a stopped machine still has.

**Test.** `TestAuditFindsExactlyTheLostVideo`.
