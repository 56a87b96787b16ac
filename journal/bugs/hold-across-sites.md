# A former site could release a hold on the new site's video

Connectors 9 and a lead about `frame.mp4`, found by the connectors tester, a model.

- **Cause:** only the site at the hold's start was checked. An alert's frame started at a keyframe of any site.
- **Fix:** a hold is listed in each of its sites, and its release needs all. A frame whose keyframe is in another site gets 403.
- **Cost:** none.
- **Test:** `TestHoldAndFrameAcrossAMoveNeedBothSites`.
