# Exports get 503 after a camera fails at a move (open)

**Found by** the clients developer, a model: 2 of 16 to 32 cameras that failed within 1 s of a move kept 503 for 15 s or more.

**Cause.** A node holds frames after the end of the log that the writer does not append. An import may use that time only once the writer has been idle for 10 s,
and the importer's retry delay has grown by then. Until the import has decided, the file can still grow, so the 503 is correct.

**Failed attempt.** The gateway ignored an offline owner's `ReceivedUntil` within its `UnheldIntervals`. On real processes three cameras still got 503 for 13 to
17 s, and one accepted export grew from 60 to 80 frames, which three earlier runs had not shown. It was undone.

**Not tried.** A writer whose camera is offline could raise its import floor at once.
**Test:** `TestLastFramesOfACameraThatFailsAtAMoveAreStoredPromptly`, expected to fail.
