# A stream that never reconnects

**Symptom.** At 24,000 cameras, one camera had no analysis for 86 s and missed an intrusion. At the start of a run with 6,000, 14 substreams stayed at "has not completed the RTSP handshake for 1s" for 90 s.
No test on one host showed it, because those name cameras by address.

**Cause.** A goroutine dump of a stuck node showed each stream in `dialAttempt.abort`, which waited for `hostDialer.dial`. That waited for the result of a connection. A canceled connection chooses at random between
sending its result and giving up, and `dial` did not watch the cancellation itself. So about half of the dials by name that were canceled while connecting never returned. A main stream could hang in the same way.
The code came with the parallel dialing of a name's addresses, after the last release.

**Fix.** `dial` also wakes on the cancellation. `TestCanceledDialOfANameReturns` deadlocks without that.
