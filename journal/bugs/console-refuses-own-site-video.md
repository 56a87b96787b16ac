# The player refused a site's own video near a corrected site

Found by the clients tester, a model.

- **Cause:** its window of 5.5 minutes covered two periods in the user's site, which the gateway refuses with 403, and it reduced the window only after 503.
- **Fix:** after 403 it tries 10 s, 1 s and 40 ms from the playhead.
- **Cost:** a time in another site causes four refused requests every 2 s instead of one.
- **Test:** `web/src/player/recording.test.ts`.
