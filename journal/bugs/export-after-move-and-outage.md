# Exports get 503 after a camera fails at a move (partly fixed)

**Found by** the clients developer, a model: 2 of 16 to 32 cameras that failed within 1 s of a move kept 503 for 15 s or more.

**Cause.** A node holds frames after the end of the log that the writer does not append. An import may use that time only once the writer has been idle for 10 s,
and the importer's retry delay has grown by then. Until the import has decided, the file can still grow, so the 503 is correct.

**Failed attempt.** The gateway ignored an offline owner's `ReceivedUntil` within its `UnheldIntervals`. On real processes three cameras still got 503 for 13 to
17 s, and one accepted export grew from 60 to 80 frames, which three earlier runs had not shown. It was undone.

One run without that change showed no growth.

**Fix.** The idle time only guessed whether the writer has more video from the past. The capture role now tells it: once its backlog is written and no frame has
arrived for `stallThreshold`, the writer raises its import floor on request. `Append` still enforces the floor, so a wrong guess loses nothing.

**Cost.** A connection that stalls for 3 to 10 s and then delivers frames from before a requested floor needs another takeover. An older writer still waits 10 s.
**Test:** `TestLastFramesOfACameraThatFailsAtAMoveAreStoredPromptly`.

**Second cause.** With that fix alone, one camera still got 503 for its whole outage. The new owner's copy of the log's last frame ended 2 ms later, so its `ReceivedUntil`
stayed past the log. The gateway now ignores up to 100 ms that the owner has discarded: that is the answer it already gave when the offset had the other sign.

**Open.** A larger offset still gives 503 until the camera returns. Ignoring any discarded video is the failed attempt above. Repeated after the likely cause of its
growth was fixed, it had no 503 and no growth in one real run of four moves with 32 cameras. It was still not kept: the export would rely on the other holders' reports, which
have two open omissions (`export-omits-standby-frames`, `former-owner-spool`), so a 503 could become a 200 that lacks frames.
`TestFileIsServedOnceTheOwnerHasDiscardedItsCopyOfTheLastFrames` shows both, the latter as an expected failure.
