# Without a retention, unequal racks had both copies in one rack

**Found by** the history tester, a model. It was a regression of the fix in `bugs/small-machine-expires-video.md`.

**Symptom.** With racks of 6, 1 and 1 record machines, the small racks filled up, and new video was acknowledged with both copies in the large one. With that rack down, up to 48 of the newest 60 segments got 503.
With racks of 2 and 1, the small rack evicted instead, and about 200 of 313 unexpired segments had one copy.

**Cause.** The limit for expiry was the highest of the cluster's and of each rack's alone, for ever. So the small racks filled with unexpired video, and placement avoids full nodes.

**Fix.** A rack's own limit counts only while the video outside that rack is at most one copy's share of the cluster's limit. The small racks then never have more unexpired video than the cluster's limit gives them.

**Rejected.** Applying a rack's limit only to video from before the second rack joined needs that time in the control state. Repair would still fill the small rack with third copies, so new video would go to one rack for a whole history.

**Cost.** A second rack that is too small for the stored video expires the rest again, as in `050efbe` (`small-rack-expires-video`).

**Test.** `TestSmallRacksKeepSpaceForTheirCopyWithoutARetention`.

In one real run each, the tester's racks of 6, 1 and 1 served all 60 segments without the large rack, and its racks of 4 and 1 acknowledged 0 of 791 segments in one rack (406 of 782 before).

**A second trigger of that cost,** found by a later tester, a model: a rack that is retired one machine at a time ends as such a small rack. With racks of 6 and 3 machines, 35 to 55% of the video expired and
was left with one copy. The fix stays, because the bug that it replaced is permanent in any cluster of unequal racks, and `050efbe` has this one too. One expiry time for the whole cluster cannot free the small
rack without expiring all older video. With all three decommissions started first, none of 329 segments expired in one real run, so the manual now gives that order. `TestRetiredRackExpiresNothingThatFitsTheOther` has both orders.
