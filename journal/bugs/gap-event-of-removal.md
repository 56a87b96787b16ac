# A camera's removal was announced as a failover (connectors 14)

**Found by** the connectors tester, a model. After a camera was removed and added again, the feed had one `capture_failover` gap where the list had
`camera_removed` and `starting`.

**Cause.** Only the gap index knew of removals. A writer without a predecessor assumed a failover.

**Fix.** The owner ends an open gap at a removal and announces `camera_removed`. The next writer splits its gap at the removals. A gap that begins
while no capture node runs is still announced only when it ends.

**Cost.** None.

**Tests.** `TestGapEventsNameACamerasRemoval`.
