# `verify` accepted a zip file whose video was renamed

Found by the clients tester, a model.

- **Cause:** only a case's entry names were compared with its manifest.
- **Fix:** those of a single export are too.
- **Cost:** none.
- **Test:** `TestArchiveWithAnAddedFileFails`.
