# A failing flush stalled every read of the event store

Pebble repeats a failed flush without a delay, so the store slept for 1 s in `BackgroundError`. Pebble calls that under `DB.mu`, which `NewSnapshot`
takes: on a full disk each read waited for up to one attempt.

The callback now only notes the time. The wait is in the file system, at the creation of a table and after a failed read of one, where Pebble has released
the mutex. Waiting only at the creation was not enough, because a compaction that cannot read its input never creates a table.
