# `video.mp4` was served before a camera's delayed frames (video 5, remainder)

- **Found by** the gateway developer, a model, while fixing spliced downloads. A file that grows after it was served can be resumed with other bytes on a
  gateway that never served the first version.
- **Cause.** After 4.5 s the gateway took video that the owner had not received for absent.
- **Fix.** While the owner reports `recording`, a fixed interval that ends beyond the log gets 503.
- **Cost.** A client of a lagging camera retries where it got a short file.
- **Failed attempt.** Honoring `Range` without `If-Range` only for a version that the same gateway has served closes the case. It also refuses the ranges
  of unchanged files (`TestRangeOfAChangedFileNeedsItsVersion` fails), which players behind a load balancer and `curl -C -` after a failover need.
- A camera that is reported offline or connecting can still deliver old frames. [The stored version](spliced-mp4.md) covers that.
- **Tests.** `TestFileWhoseEndIsDelayedOnTheCameraLinkIsRefused`.

**Regression.** After a lost packet in a long GOP, the gap stayed tentative until the next keyframe, so exports got 503 for up to a minute. A session that is
timely and discards its frames has nothing earlier to deliver, so its gap is no longer tentative: `TestProgressTellsDiscardedFramesFromLateOnes`.
