# Returning cameras were late in a reconnect storm

**Found by** the lead developer, a model, after restoring `reconnect-storm.yaml` to five capture nodes. Cameras that had just returned had 5.8 to 8.9 s of lag ([runs](idle-host-runs.md)).

**Cause.** A camera's segments wait for its session setup, and setups could take only half of the encoder slots, even while the others were idle. The queue already divides the slots' time
equally between setups and segments, so the limit protected nothing.

**Fix.** The limit is deleted.

**Test.** `TestStormDelaysNeitherReturningNorHealthyCameras` runs one node of that scenario on the virtual clock. The longest wait of a returning camera fell from 3.1 to 1.1 s.

**Cost.** In that test a healthy camera's longest wait rose from 20 to 85 ms, because every slot can be inside a setup.
