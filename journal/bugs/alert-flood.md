# Cameras in snow starved another camera's analysis

Alerts 9, found by the alerts tester, a model. With 300 alerts a second from 24 cameras on 2 cores, a 25th reached a frame age of 5.6 s.

**Cause.** Each alert encoded its own JPEG in its own goroutine, outside every fair queue.

**Fix.** A lane encodes one snapshot for each frame. For `motion` that runs within the decoder's call, whose time is the camera's share.
Otherwise a lane has at most one goroutine for it.

**Cost.** A decoding worker spends one JPEG's time on each frame that alerts. Snapshot storage still has no share for each camera.

**Tests.** `TestAlertsOfOnePictureShareASnapshotThatEmitEncodes`.
