# Playback omitted or denied spooled video

Found by the client tester, a model: while a capture node was cut off, a finished playlist had 40 of 143 frames, and the spooled part got 404.

- **Cause:** only `video.mp4` with both bounds asked whether the owner had more video. A signed manifest called the time after a silent owner's log `capture_failover`.
- **Fix:** files, playlists, evidence, cases and alert frames ask before they read. While video is pending, a past end gets 503 unless a manifest can state the
  lack as `not_yet_acknowledged`, and no route answers 404. A request without an end still means "what is stored now".
- **Cost:** a playlist with a past end gets 503 during such a partition, and one more listing of runs. An alert's frame waits for video in flight.
- **Remains:** after a failover, no gateway can tell a crashed node from one that will import its spool. That gap keeps `capture_failover`, which is true of both.
  An attempt marked it in the manifest while the node was unreachable. The manifest then differed from `/gaps` after every crash, which
  `TestExportListsItsGapAndVerifiesOffline` forbids, so it was dropped.
- **Tests:** `spooled_video_test.go`.
