# A partition lost `segment` events (J32)

- **Found by** the fourth audit, run by a model: stored segments had no event at any consumer.
- **Cause.** A publisher queued them only for open streams, and a new stream began empty.
- **Fix.** Each has a position, and the publisher retains the latest 4,096. A gateway opens each direct or relayed stream with its last position, and
  drops what the replaced stream delivered meanwhile. Earlier releases ignore both fields and behave as before.
- **A first stream resumed from the gateway's clock,** so a gateway that was ahead missed the events of a partition. It now uses the position that the source last reported, if that lags by more than a silence.
- **Cost.** A capture node builds and retains the events without subscribers too. That was not measured.
- **Still lost:** events beyond those 4,096, those of a publisher that restarts, and those during a consumer's own reconnection or change of camera
  selection. A consumer's cursor has no segment positions.
- **Tests.** `internal/eventlog/feed/transient_test.go`. `TestConsumerThatResumesGetsMissedSegmentEvents` is expected to fail.
