# A resumed `video.mp4` spliced two files

Video 5 and a lead about a short 200, found by the video tester, a model.

- **Symptom:** after an import into the interval, `curl -C -` exited with 0, and 200 of 650 pictures decoded.
- **Cause:** a fixed, past interval was taken as immutable.
- **Fix:** `Range` without `If-Range` is ignored if the interval has an import or missing video, or the gateway has served another version. A player,
  which starts with `bytes=0-`, may seek within the version that it opened. A file whose end may be spooled gets 503.
- **Rejected:** a redirect to a versioned URL, which breaks `curl` without `-L`; and always requiring `If-Range`, which ffmpeg does not send.
- **Late frames:** no stored field says when a segment was acknowledged. A first fix looked for the stall's gap event, and still spliced if that was lost or not yet stored.
  Now a gateway that serves a file whose end can still arrive first stores its `ETag` in the view's audit entry, and any other gateway compares it. A stall that
  has no event yet gets 503. Answering 503 for all of the 65 s in which a silent connection can resume was rejected: it withholds the last video of a destroyed camera.
- **An `end` over 30 s ahead** means "until now", so the same URL later named a longer file. The audit log shows such an export.
- **Cost:** one more listing for each request, and one event query for a range whose version the gateway does not know. Without the event group that range is ignored, and a
  file that late frames can extend gets 503 for 2 minutes after its `end`; a request without `end`, the playlist and evidence still work. A player whose requests alternate between gateways cannot seek in a changed file.
- **Tests:** `TestRangeOfAChangedFileNeedsItsVersion`, `TestFileWhoseEndIsSpooledIsRefused`,
  `TestRangeOnAnotherGatewayAfterALateAcknowledgement`, `TestRangeOnAnotherGatewayAfterAStallWithoutAGapEvent`, `TestRangeOfAFileThatWasServedBeforeItsEnd`.
