# Reads across an unsealed import failed without control (J34)

- **Found by** the fifth audit, run by a model: lists and playback over a gap answered 503 until control returned.
- **Cause.** The reader saw an import's segments on the record nodes, and only control knew whether they had a seal.
- **Failed attempt.** Omitting every such import hides committed video: `TestAnnouncedImportIsListedWithAnOutdatedView` and the election test fail.
- **Fix.** Only the node that opened an import seals it with segments. The reader asks that node, and omits the import if it has sent no seal.
  The node sends one only after control has answered a read, so an import that finishes during an outage stays omitted.
- **Cost.** One more linearizable read for each import. In an outage, one more call for each read across a gap of a camera with an unsealed import.
- **Still 503** if the importer is down, restarted or of an earlier release, if the reader's view lacks the epoch, or if control fails between that read
  and the seal's arrival in the view.
- **Tests.** `TestImportIsOmittedOnlyUntilItsSealIsSent`, and `TestReadAcrossAnUnsealedImportNeedsNoControl`, whose last assertion is expected to fail.
- **No complete fix exists.** If the importer dies as it sends the seal, a gateway without control cannot tell a stored seal, whose video another
  gateway may have shown, from a lost one. A durable mark on the members before that would narrow the 503 to this moment; it was not built.
