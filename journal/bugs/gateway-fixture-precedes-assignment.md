# The gateway fixture used a camera before its assignment

The control fixer, a model, saw two tests fail once on a loaded host. The fixture plays a capture node, and acted before its view assigned it the camera.

- `TestAuditLogRecordsChangesViewsAndRefusals`: a camera that is admitted while the only capture node has been silent for 0.5 to 1 s has no owner yet,
  so control refused the epoch.
- `TestAccessFollowsTheSiteAtTheTimeOfRecording`: the publisher's view lacked the camera, so the alert had no `Origin` and took the camera's later priority.

The fixture's `putCamera` now waits for the assignment in that view. The product is unchanged.

62 runs on two cores reproduced neither. A temporary test that blocked the capture node's traffic to control reproduced both, in 3 of 3 and 5 of 5 runs,
and in none with the fix.
