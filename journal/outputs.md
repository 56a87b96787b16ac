# Outputs

**Problem.** A webhook or broker must get every alert although it, or the gateway that sends, may be down.

| option | verdict |
| --- | --- |
| A disk queue for each output | Dies with its gateway, and duplicates the event log. |
| Every gateway sends | Misses nothing, but each alert arrives once per gateway. |
| A lease in the control state | The reference layout puts gateways on the control machines, so the failure that needs a takeover can also prevent it. |
| A feed cursor; gateways poll the one that delivers | Chosen. |

A cursor says "everything before this was delivered", which is true whoever wrote it. Two gateways that both deliver during a
partition cause duplicates with equal IDs and nothing worse, so no lock is needed. Followers poll every 250 ms with a 1 s timeout.
The cursor is also checkpointed in the control state, for the case that all gateways die. A test covers each path.

The first election rule was "start if nobody else delivers". Every survivor would then start at once after a failure, so only the
first reachable name starts.

One message at a time would cap a receiver that takes 100 ms at 10 messages a second, and the 800 gap events of a switch reboot
would hold alerts back for 80 s (computed, not measured). Sixteen lanes keyed by camera reduce that to about 5 s. An output of only
alerts, the default, avoids it.

Dropping on any 4xx was rejected: an expired credential (401), a deployment (404) or a wrong secret (often 400) would lose alerts.
Only 413 and 422, which are about the message, drop it. The MQTT library's own reconnection is off, because it queues messages in
memory where the cursor cannot account for them.

Measured with 16 cameras and three gateways, signaling the delivering one six times: takeover after SIGKILL 0.17, 0.24 and 0.21 s,
after SIGSTOP 1.12, 1.15 and 1.17 s. All 26 alerts arrived, none twice, and the slowest 0.94 s after capture.

## Limits that the manual omits

- An attempt also ends when its alert becomes stale. Of the 128 attempts, 32 are retries. Cameras whose attempts have timed out for over 25 s share fewer, so that an overloaded receiver catches up, and wait at most twice the time beyond those 25 s.
- Beyond 32,768 stored retries, later ones wait for their turn. Matching onsets are also sent twice across a change of the URL, or 32,768 other alerts.
- `Retry-After` ends at `faircam output retry`, at another URL, or when every gateway restarts. A retry discards the refusals of sites and types that the output no longer has.
- `PREFIX/status` is briefly `false` whenever a cut-off gateway takes the session to deliver an alert.
