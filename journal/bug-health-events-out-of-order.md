# An output sent the end of a camera's outage before its start

Found by the clients tester, a model.

- **Cause:** an event of one camera used that camera's queue, and an event of several the queue without a camera. The second passed the first during a retry.
- **Fix:** the `health` events of a site's cameras share one queue.
- **Rejected:** a group's event in the queue of each of its cameras. A receiver that is slow for one of them would delay the alerts of all.
- **Cost:** a camera's `health` events are no longer ordered against its alerts, and a slow one delays the site's other `health` events.
- **Test:** `TestHealthEventsOfOneAndOfSeveralCamerasKeepTheirOrder`.
