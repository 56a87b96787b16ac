# Exports omit a former owner's spooled video

- **Found by** the API tester, a model. With the owner cut off from the record nodes and replaced, an export had 54 frames with status 200, and 84 after the heal.
- **Cause.** The gateway asked only the current owner, and only about the time after the log.
- **Fix.** If the interval has a hole, the gateway asks every capture node that has or had the camera for the times of its unstored video. A hole that such
  video overlaps gets 503, or `not_yet_acknowledged` in a manifest. So does the hole at the takeover of a node that some node hears, but that does not reply.
  A standby's ring does not count, nor does video for which the importer has found no gap. The request is a field of the status call, since an unknown
  method looks like a node that is down. A node of an earlier release reports nothing.
- **Cost.** One call to each of those nodes for an export with a gap. A request waits until a pending hole is 9 s old, and up to 3 s for a slow node.
- **Failed attempt** for a former owner that no node hears. With the same doubt for it, a killed node's gap was `not_yet_acknowledged`
  (`TestExportListsItsGapAndVerifiesOffline` fails), and every playback across it would get 503 until the machine returns. A powered-off machine and an isolated
  one give the same observations, so no rule can refuse the second and serve the first. That part stays open.
- **Tests.** `TestVideoThatAFormerOwnerHasSpooledIsNotOmitted`, with an expected failure for that part; `TestFormerOwnerReportsItsVideoUntilItIsImported`,
  `TestStandbyReportsNoUnstoredVideo`.
