# A move between releases raises extra alerts

**Found by** the alerts tester, a model, in a cluster with one capture node of `050efbe` and moves every 3 s. It is open as `move-between-releases`.

**Cause.** That release neither hands over nor takes a camera's background, so each such move starts `motion` from one picture. Whoever stands in it becomes background.

**Failed attempt.** The upgraded node falls back on its own earlier scene, which can be outdated. A build that ignored it after an owner of an earlier release did not help. One run each of
8 cameras with 24 entries:

| capture nodes | extra alerts | missed entries |
| --- | --- | --- |
| both `050efbe` | 29 | 4 |
| mixed | 39 | 4 |
| mixed, without the earlier scene | 46 | 0 |

A rolling upgrade moves most cameras once from an old node to a new one, where no earlier scene exists, so the change was not kept. The old node cannot be made to send its background.

**Test.** `TestPersonWhoLeavesAfterAMoveFromAnEarlierReleaseRaisesNoAlert` is expected to fail. Its former owner hands over its alert and no scene. The person must walk
away: one who vanishes at once raised no second alert. `TestPersonWhoLeavesAfterAMoveRaisesNoAlert` passes the same assertion within one release.
