# Playback up to now waited 4.5 s for a camera that was down

Console 29, found by the console tester, a model.

- **Cause:** the wait for video in flight ended only by time.
- **Fix:** it also ends when the log stands still and the owner reports the camera offline, with nothing unacknowledged.
- **Cost:** one status call for such a camera.
- **Test:** `TestPlaybackDoesNotWaitForAnOfflineCamera`.
