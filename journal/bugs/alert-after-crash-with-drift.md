# After a crash, a drifting camera alerted in an empty zone

A regression of [the scene copy](still-person-after-crash.md), found by the alert tester, a model: 21 extra alerts on 12 cameras that play `hazard-line`.
A small part is still open (`alert-after-crash-with-drift`).

**Cause.** The successor takes every cell of a background that is up to 30 s old. The aligner corrects a translation, but not a rotation.

**Failed attempts.** False alerts are those of offline takeovers at 26 times and three ages of the copy, in four bright variants of `hazard-line` and a dark one.
People are the predecessor's detections in four variants of `campus` that a successor finds in its first picture.

| import | false, bright | false, dark | people found |
| --- | --- | --- | --- |
| every cell | 21 | 47 | 1,068 of 1,071 |
| only upright, large or distinctly outlined differences | 13 | 24 | 888 of 1,071 |
| every cell, aligned in tiles | 38 | 41 | 384 of 385 |
| fitted to position and lighting, without ghosts and differences that a local shift explains | 19 | 39 | 384 of 385 |
| the same, also without small differences where a person had stood | 19 | 39 | 384 of 385 |

The second row misses people. The fourth gave 3, 4 and 6 extra alerts in runs of the tester's case on real processes, against 4 and 7 without it, which is no clear
gain. The copy stays, since without it every still person is missed after a crash.

**Fix.** All four attempts repaired an old copy at the import. The owner now replaces the copy [as soon as it is outdated](walker-in-first-copy.md), which
each shift of the aligner causes. False alerts in 72 offline takeovers of `hazard-line` (plain, mirrored and resized), each 2.4 s after the crash:

| copy | false alerts | people found |
| --- | --- | --- |
| every 30 s | 4 | 156 of 156 |
| 5, 15 and 25 s old | 5, 11 and 15 | 156 of 156 |
| when outdated | 0 | 156 of 156 |

On real processes, the tester's case now has no extra alert on its 12 cameras.

**What remains.** A node sends at most 16 copies a second, and drift during the failover is in no copy.

**Tests.** `TestCopyFollowsADriftingCamera`; `TestOldCopyFindsStillPeopleAndNoDriftedMarking`, whose last assertion is expected to fail.
