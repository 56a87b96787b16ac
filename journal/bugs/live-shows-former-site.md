# Live view showed video of a camera's former site

Found by the clients tester, a model.

- **Cause:** a viewer starts at the retained keyframe, which can precede the move.
- **Fix:** a viewer without that site starts at the next keyframe.
- **Cost:** it waits up to one GOP, once.
- **Test:** `TestLiveViewStartsAtAKeyframeOfTheCallersSite`.
