# An output sent the end of a camera's outage before its start

Found by the clients tester, a model.

- **Cause:** an event of one camera used that camera's queue, and an event of several the queue without a camera. The second passed the first during a retry.
- **First fix, replaced:** one queue for all `health` events of a site's cameras. A review by a model found that it broke the promise of one ordered queue for each camera:
  alerts and `health` events passed each other, and a receiver that was slow for one camera delayed the `health` events of the whole site.
- **Fix:** an event of one camera is in that camera's queue again. A `health` event stays outside its queue while an earlier one of any of its cameras is unfinished in another.
- **Rejected:** a group's event in the queue of each of its cameras. A receiver that is slow for one of them would delay the alerts of all.
- **Open (`alert-passes-health-event`):** an alert passes a `health` event that waits for a group's. If it waited too, a receiver that is slow for another camera of the group would delay it.
  Both hold only if the group's event is split by camera, which changes the released message and multiplies it by the size of the site. That was not built.
- **Tests:** `health_order_test.go`. `TestHealthEventsAndAlertsOfOneCameraKeepTheirOrder` fails with the first fix.
