# A feed with a camera filter got other cameras' health events

**Found by** the client tester, a model: with `camera=c0`, a consumer got the beginning of two other cameras' outage, and not their separate ends.

**Cause.** An event of several cameras has no single camera, so it matched every filter, as a problem of the cluster does.

**Fix.** The stream omits such an event unless it names a selected camera. The tester's script passes. **Test:** `TestCameraFilterAppliesToHealthEventsOfSeveralCameras`.
