# An output sent both alerts of linked pairs after a partition

Found by the history tester, a model: all 39 pairs, when a capture node returned after 100 s.

- **Cause:** a new alert was compared with its camera's last 8, and each late one evicted the match of the next. A change of the output also forgot them (`bugs/output-change-forgets-retry-after.md`).
- **Fix:** it is compared with its camera's among the output's last 32,768 alerts, and at least 8.
- **Cost:** the delivering gateway keeps those alerts in memory, without snapshots. A pair that is further apart is still sent twice.
- **Test:** `TestLateAlertsOfAReturningNodeAreOmitted`.
