# The exact conditions of the longer known issues

[The manual](../docs/known-issues.md) has one short row for each, and is the list of what is still open. These are the conditions that testers and fixers, all models, established.

- **`small-rack-expires-video`.** Without a retention, a second rack that cannot hold one copy of the stored video lowers the history to its own size as soon as repair has filled it, even if nothing is recorded. So does the rest of a rack that is decommissioned one machine at a time, instead of [all at once](../docs/operate.md#replace-a-machine). The older video stays readable until its space is needed, but repair and `decommission` do not copy it, so it can be lost with one machine.
- **`congested-session-start`.** A session without RTCP that starts on a congested link dates its frames seconds late, within their `time_error_ms`, until the queue drains.
- **`unproved-joins`.** Two sessions without a distinct keyframe in common, as with an encoder per session, a byte-identical still scene without RTCP or an owner that stalled before it, leave received frames in a gap, or a false gap of 1 ms.
- **`login-backoff`.** A camera that has rejected logins for a while and then accepts them is recorded up to 60 s later, unless its credentials in faircam change. Faster attempts would lock its account.
- **`second-writer-in-cut-off-room`.** A sole control node starts on an old disk while a writer is cut off with every record node that is newer than that disk. The camera gets a second writer, and their segments overlap.
- **`unfenced-writer-keeps-old-source`.** An owner that is cut off from control together with two of its record nodes records until the partition heals. Its video from after `camera remove`, or from the old device after a change of `main_url`, is stored and served, though not to a new site.
- **`congested-leader-takes-cameras`.** A control leader whose inbound link delays packets by 0.4 s takes the cameras of healthy machines onto that link, where they lose video, if only one other machine or rack is running, or if the link loses the first second's heartbeats. Otherwise it keeps them in place, and a capture machine that dies meanwhile has a gap of up to 14 s.
- **`wrong-clock-at-cold-start`.** The same future clock on most of the machines that start first after an outage of all misdates video permanently. A capture node that starts with a wrong clock misdates its alerts while it reaches no node that has the cluster time.
- **`motion-merges-objects`.** `motion` misses a person who has the color of the object behind them, or enters touching another person, until they separate.
- **`stripes-split-person`.** In front of stripes of their own color, a person can raise a `motion` alert for each visible part, even in a zone that their feet are outside.
- **`still-person-after-crash`.** At a camera's first start, `motion` finds a still person only once they move, and accepts any view. The same holds after an outage of over an hour, and after all record nodes restart until the camera's former capture node is back, for good if that takes over 5 minutes. After any outage it misses a still person if a third of the picture has changed meanwhile, as by lighting or a train.
- **`train-hides-person`, `train-raises-alerts`.** See [the scores](motion-detector.md#scoring-the-rules-on-real-people).
- **`distant-person-taken-for-text`.** Without zones, in the top and bottom 12% `motion` misses a small person who stays in place crouching, or beside text or high-contrast detail of their own color. It misses one who walks along with scrolling text and is under 8 pixels wide or next to a word. It can alert on a solid flat or upright icon and on a large bold digit, and alerts on scrolling text until a long word has passed.
- **`alert-after-crash-with-drift`.** After its capture node crashes, `motion` can alert in an empty zone if the picture has drifted since the last copy of the background. That is a second old, or up to 13 s if all of 200 cameras drift. After a restart of all nodes it is up to 30 s old, plus the outage.
- **`frozen-picture-unrecognized`.** A frozen picture stays healthy at a low constant bitrate, or if it has an on-screen clock or is encoded again and its node has seen little sensor noise before. Text can also hide a turn or a slight blur.
- **`disarmed-alert-listed`.** A cut-off node's alert in a disarmed zone stays open and is sent by outputs, unless another node has replaced it and all of the camera's zones are disarmed. So does one whose zone or camera was removed.
- **`restore-from-stale-majority`.** Most of a backup's record nodes were down when the cluster's record nodes changed, and they return first after a restore. Later revocations are missing until a newer node returns.
- **`export-after-move-and-outage`.** If a camera fails within a second of a move, and the two nodes' times for its last frame differ by over 100 ms, exports of that moment can get 503 until it returns.
- **`former-owner-spool`.** A replaced capture node that no node hears cannot be told from a dead one. Until it returns, exports omit its unacknowledged video with 200, as a `capture_failover` gap.
- **`export-omits-standby-frames`.** If a `critical` camera fails and its standby's session ends last, exports omit with 200 the frames that only the standby has, until the camera returns. That needs the owner's video to be dated later than the standby's by as much as those frames last, as behind a slower link.
- **`cut-off-gateway-lists`.** A gateway that is cut off from control together with at least half of the record nodes takes that for an outage, and serves outdated lists with 200. A record node whose leader takes over 0.5 s to answer counts as cut off. Any gateway can serve an outdated `GET /cameras/ID` for 3 s after a cut.
- **`webhook-retry-behind-hung-cameras`.** A retry that has timed out for over 25 s waits 10 s for each camera for which the receiver still hangs, up to twice the time beyond the 25 s. New alerts do not wait.
- **`health-end-lost-at-failover`.** When another gateway takes over an output, or a cut-off one returns, the receiver can miss the end of a problem, such as that gateway's `node_down`.
- **`import-not-atomic`.** `camera import` commits the first 250 cameras, and then 1,000 at a time. If another admin's change makes a later row fail in the moment after the last check, the other rows are applied without `--partial`. The same holds for every row under a leader or gateway of an earlier release, and at the capacity limit if the file raises stored cameras' bitrates. The command names the failed rows and fails.
