# A link that was made at an alert never played as HLS

Found by the clients tester, a model.

- **Cause:** its scope started at the keyframe known at its creation, and that video was not yet acknowledged.
- **Fix:** a request before the scope looks the keyframe up again.
- **Cost:** one lookup for such a request.
- **Test:** `TestLinkThatPrecedesItsVideoPlays`.
