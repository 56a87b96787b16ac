# Audit entries and delivered alerts were lost before they were stored

J21, from the journal, and scripted by the history tester, a model.

- **Symptom:** with the event group down, a crash left an admin token without an audit entry, and lost a delivered alert.
- **Cause:** unstored events were only in memory, and beyond 32 MiB they were dropped.
- **Fix:** a publisher writes them to an outbox on its disk, and publishes them again when it restarts or has memory. They get new positions, because
  cursors may have passed the old ones. A change's reply waits for the group or the outbox, and is 503 if both fail.
- **Rejected:** refusing changes while the group is down, which would block its repair.
- **Cost:** up to ten small fsynced files a second while the group is slow or down, and repeated deliveries after a restart. Snapshots are not in the
  outbox, and a crash within 0.2 s of an alert precedes its file.
- **Tests:** `TestUnstoredEventSurvivesACrash`, `TestEventsBeyondTheMemoryLimitAreStoredLater`, `TestChangeIsConfirmedOnlyWithADurableAuditEntry`.
