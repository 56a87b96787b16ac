# A resumed `video.mp4` spliced two files

Video 5 and a lead about a short 200, found by the video tester, a model.

- **Symptom:** after an import into the interval, `curl -C -` exited with 0, and 200 of 650 pictures decoded.
- **Cause:** a fixed, past interval was taken as immutable.
- **Fix:** `Range` without `If-Range` is ignored if the interval has an import or missing video, or the gateway has served another version. A player,
  which starts with `bytes=0-`, may seek within the version that it opened. A file whose end may be spooled gets 503.
- **Rejected:** a redirect to a versioned URL, which breaks `curl` without `-L`; and always requiring `If-Range`, which ffmpeg does not send.
- **Remaining:** no stored field says when a segment was acknowledged. If a camera's frames arrive over 4.5 s late, a gateway that has not
  served the shorter file cannot know of it.
- **Cost:** one more listing for each request. A player whose requests alternate between gateways cannot seek in a changed file.
- **Tests:** `TestRangeOfAChangedFileNeedsItsVersion`, `TestFileWhoseEndIsSpooledIsRefused`.
