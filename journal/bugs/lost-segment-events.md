# A partition lost `segment` events (J32)

- **Found by** the fourth audit, run by a model: stored segments had no event at any consumer.
- **Cause.** A publisher queued them only for open streams, and a new stream began empty.
- **Fix.** Each has a position, and the publisher retains the latest 4,096. A gateway opens each direct or relayed stream with its last position, and
  drops what the replaced stream delivered meanwhile. Earlier releases ignore both fields and behave as before.
- **A first stream resumed from the gateway's clock,** so a gateway that was ahead missed the events of a partition. It now uses the position that the source last reported, if that lags by more than a silence.
- **Cost.** A capture node builds and retains the events without subscribers too. That was not measured.
- **Still lost:** events beyond those 4,096, those of a publisher that restarts, and those during a consumer's own reconnection or change of camera
  selection. A consumer's cursor has no segment positions.
- **Failed attempt** at resumption. A resumed subscription fetched each publisher's retained events from 2 s before the cursor's position. At 150 events a second and a
  reconnection of 1 s, a prompt consumer lost 0 of 1,200 instead of 150, but got 406 twice and out of order. One that was 5 s behind still lost 337 (900 before), since the
  cursor passes queued segment events. A publisher's restart still lost 150. Each resumption also opened a connection to every capture node, during a gateway's failover.
  A sound cursor needs a second position for every publisher, and stored segment events. It was dropped; `GET /cameras/{id}/segments` has every segment.
- **Tests.** `internal/eventlog/feed/transient_test.go`. `TestConsumerThatResumesGetsMissedSegmentEvents` is expected to fail.
