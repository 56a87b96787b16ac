# A resumed download joined the files of two releases

**Found by** the operator tester, a model: `video.mp4` of 62b128f has other bytes, and after the upgrade a `Range` without `If-Range` got 206.

**Cause.** The search for another version of the file covered only exports before or just after the interval's end.

**Fix.** If the first segment has the header that is written while 62b128f runs, the search covers all later audit entries. One without an `Origin` is from that
release, and the reply is the whole file. A first attempt tested the entry's `Object`, which no release stores, and so refused every range.

**Cost.** Such a request lists the camera's later export entries. **Test:** `TestRangeOfAFileThatTheFirstReleaseHasServed`.
