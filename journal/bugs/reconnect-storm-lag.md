# Returning cameras were late in a reconnect storm

**Found by** the lead developer, a model, after restoring `reconnect-storm.yaml` to five capture nodes. Cameras that had just returned had 5.8 to 8.9 s of lag ([runs](../idle-host-runs.md)).

**Cause.** A camera's segments wait for its session setup, and setups could take only half of the encoder slots, even while the others were idle. The queue already divides the slots' time
equally between setups and segments, so the limit protected nothing.

**Fix.** The limit is deleted.

**Test.** `TestStormDelaysNeitherReturningNorHealthyCameras` runs one node of that scenario on the virtual clock. The longest wait of a returning camera fell from 3.1 to 1.1 s.

**Cost.** In that test a healthy camera's longest wait rose from 20 to 85 ms, because every slot can be inside a setup.

**Partly fixed.** On an idle host, one run each at `ff2432b`: 800 cameras on four nodes now pass, with 4.8 s of lag instead of 5.8 s. The full scenario still fails, with 12.0 s on 25.8 busy cores, against
8.9 and 17.9 s before. That run also had a second alert for one intrusion, which `GET /alerts` never returned. Neither was traced, and no test shows them.

**Traced.** A further idle-host run at `8b1c911` (seed 4101) had 17.9 s of lag. Its per-second samples show 29.8 to 31.8 of 32 cores busy before the storm, and 30.3 or more in every second from the second
after the cameras' return to the end. Capture nodes got 12 to 15 cores for their 20 encoder slots, and 5 to 7.8 of those went to encoding, of which 5 only keep up with the cameras. The backlog therefore could not shrink.
The host is too small for this scenario, and 800 cameras are the largest size that passed. The second alert was a [bug of its own](resent-frame-alerts-twice.md).
