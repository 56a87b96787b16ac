# A camera's new site got a GOP of the former site

Found by the client tester, a model: with B-frames, an export for the new site began 6.6 s before the move.

- **Cause:** the start moved to the decode time of the first permitted keyframe. That keyframe is shown later, so the search for a keyframe went on to the
  previous one, and nothing bounded it. A live playlist could also begin before the move, with media segments that its viewer was refused.
- **Fix:** every search takes the time at which the camera entered the caller's sites, and stops there. That covers files, playlists, links, cases and alert frames.
- **Cost:** the new site's live playlist gets 503 until the first keyframe after the move is stored.
- **Test:** `TestNewSiteGetsNoGOPOfTheFormerSiteWithBFrames`.
