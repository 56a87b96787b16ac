# `verify` accepted changed zip files

Found by the client tester, a model: a changed local file name, an entry before the archive and appended bytes all passed.

- **Cause:** only the entries of the central directory were checked.
- **Fix:** `verify` packs the entries again as a gateway does, and compares every byte. The entries' times are not signed, but each is stored four times.
- **Cost:** a zip file is read twice, and one that another program has repacked is refused. Verification now depends on the output of `archive/zip`, which
  `TestArchiveLayoutIsThatOfEarlierReleases` pins.
- **Test:** `TestEveryChangeOfAnArchiveFails`.
