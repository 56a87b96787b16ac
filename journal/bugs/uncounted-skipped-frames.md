# Discarded substream frames were not counted

Alerts 8, found by the alerts tester, a model. After a lost packet, or a reconnect to a camera that resends its GOP, analysis stopped until
the next keyframe with `frames_skipped` at 0. It also explains some of J52.

**Cause.** The RTSP session and the filter for repeated frames both discarded frames before the lane. The filter also discarded the new
frames after the repeated ones.

**Fix.** Both report to the lane, which counts `awaiting_keyframe` and is unhealthy meanwhile. If the repeated frames equal the delivered
GOP by count and checksum, the stream continues after them. Replaying them into the decoder, as proposed, would not have helped ffmpeg
processes or live view.

**Cost.** A session that starts inside a GOP now shows skipped frames.

**Tests.** `TestStreamContinuesAfterRepeatedFrames`, `TestLaneThatDiscardsFramesCountsThemAndIsUnhealthy`, `TestDiscardedFramesAreReported`.
