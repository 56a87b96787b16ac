# Reads across an unsealed import failed without control (J34)

- **Found by** the fifth audit, run by a model: lists and playback over a gap answered 503 until control returned.
- **Cause.** The reader saw an import's segments on the record nodes, and only control knew whether they had a seal.
- **Failed attempt.** Omitting every such import hides committed video: `TestAnnouncedImportIsListedWithAnOutdatedView` and the election test fail.
- **Fix.** Only the node that opened an import seals it with segments. The reader asks that node, and omits the import if it has sent no seal.
  The node sends one only after control has answered a read, so an import that finishes during an outage stays omitted.
- **Cost.** One more linearizable read for each import. In an outage, one more call for each read across a gap of a camera with an unsealed import.
- **Second fix,** for an importer that is down or an import that the reader's view lacks. The importer marks the import as unproposed on its members, which then hide its
  copies from readers without control. Before it sends the seal, a write quorum must take the opposite mark, with the import's interval. Marks are in memory, like the
  list of copies. An earlier release ignores them and reports its own copies, so the importer also proceeds once every member has answered.
  It costs one more round trip for each import.
- **Tests.** `TestImportIsOmittedOnlyUntilItsSealIsSent`, `TestReadAcrossAnUnsealedImportNeedsNoControl`. `TestReadAcrossAnImportWhoseSealIsUnknown` is expected to fail.
- **No complete fix exists.** From that mark until the seal reaches its view, a gateway without control cannot tell a stored seal, whose video another
  gateway may have shown, from a lost one.
