# After a replacement, one silent machine made expired video unavailable

**Found by** the operator tester, a model.

**Symptom.** A removed camera had holds past the retention. After a record machine was replaced, each outage of the other holder made its segment list fail with 503, and turned the `expired` gaps around the holds into `unavailable` ones.

**Cause.** A reader explained missing sequences only by an answering member's deletion watermark. Repair copies held segments and no watermark, and the new holder never deleted anything of that camera.

**Fix.** With one silent member, the committed expiry time stands in for that member's watermark. Held and unexpired video stays `unavailable`. Both modes of the tester's script pass.

The first fix left out clusters without a retention, where a silent member can still serve expired video. But members already exchange the last expired run of each epoch that has unexpired video, stored or not,
so such video of a camera that still records was `expired` during an outage. A removed camera now gets the same answer.

Two silent members still cause a 503, as they do without a replacement: they can have both copies of a keyframe that a hold needs.

**Test.** `TestVideoAroundAHoldIsExpiredIfItsOnlyAnsweringHolderHasDeletedNothing`.
