# The player showed "No video" for stored video until a reload

Found by the clients tester, a model.

It was opened at a time whose video a cut-off capture node had in its spool.

- **Cause:** the player took a playlist as final for everything older than 5 s. Its window ended in the future, and the gateway omits pending video from such a window.
- **Fix:** a hole at or just ahead of the playhead is never final: the playlist is reloaded every 2 s. Before the player shows a recent hole as "No video", it requests
  10 s that end in the past, for which the gateway answers 503 while video is pending. Those 10 s are aligned, so in the newest 15 s they can precede the playhead.
- **Rejected:** windows that always end in the past. Playback near the present would add an audit entry every few seconds.
- **Cost:** up to two playlist requests every 2 s for a camera in a gap.
- **Test:** `web/src/player/recording.test.ts`.
