# One client could exhaust a gateway's memory

J30, from the journal; the bounds are from reading the source.

- **Cause:** lists of up to 1,000 items had no budget, and a client may have 12,288 requests. 768 video responses could each keep a segment of 12 MiB.
- **Fix:** short lists take slots for 200,000 items, and a recording takes a video slot for each 8 Mbit/s. One client gets three quarters.
- **Remaining:** the growth at a takeover of playbacks, which is a performance target, is unchanged.
- **Cost:** beyond 150 simultaneous full pages a client gets 503.
- **Test:** `TestOneClientsResponsesHaveBoundedMemory`.
- **Failed attempt at the takeover:** a read waited while the segments in use filled the cache. Memory stayed at the capacity, but 10 stalled players
  kept it all, and another playback failed after 15 s (`TestStalledPlayersHoldBoundedMemory`). A player would have to give up its segment in the
  middle of a write, and read it again.
