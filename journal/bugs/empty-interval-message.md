# A 404 named the year 2262

**Found by** the clients developer, a model: a new site's user asked for video without an `end` before the site's first keyframe.

**Cause.** The message printed the clipped interval, which was empty at the largest time. **Fix.** An empty interval is not printed.
**Test:** `TestNewSiteWithoutVideoGetsNoFutureTimeInTheRefusal`.
