# The audit log omitted downloads and imported changes

Connectors 10, found by the connectors tester, a model, and the object's name in console 35.

- **Symptom:** 18 segments or 3 alert frames gave one entry, and `audit --camera` did not show an import.
- **Cause:** the key for repeats lacked the segment and the alert, and a batch had one entry without a camera.
- **Fix:** each gets an entry, as does each changed camera of a batch. A rejected credential and a throttled sign-in are refusals. The snapshots of
  new alerts still share an entry, which now says so.
- **Cost:** more entries. Beyond 600 at once or one a second for a client, an entry covers 10 minutes of a camera, because a client that copies all
  segments would add thousands a second.
- **Rejected:** an entry for each snapshot of a new alert, which every open console loads by itself. At the 9 or more false alerts an hour of `motion`, 6,000 cameras
  would keep each console at the limit of one entry a second: 35 million entries for each console in 400 days, in the databases that store the alerts.
- **Test:** `TestAuditLogHasEachDownloadImportedChangeAndRefusedToken`.
