# Outputs reordered a camera's events after a gateway restart

Connectors 5, found by the connectors tester, a model.

- **Symptom:** "resolved" arrived before "acknowledged", and a gap's end before its beginning.
- **Cause:** the events in memory were queued at once, and the older ones were read in the background.
- **Fix:** an output's subscription withholds newer events during its first replay. It stops doing so when one page takes the event group over 1 s, so
  alerts continue without a quorum. It never waits for an unheard publisher, since one dead capture node would stop all outputs.
- **Cost:** after a takeover, new alerts wait for the backlog to be read, or for 1 s if the group is down.
- **No stricter order is possible.** An earlier event on a cut-off former owner, or in an event group without a quorum, arrives only when that fault ends. Keeping
  the order would hold the camera's alerts for that long, against the 3 s budget.
- **Test:** `TestOrderedSubscriptionReplaysFirstUnlessTheGroupIsDown`.
