# An over-rate camera's gap was blamed on storage

**Symptom.** `fairness.yaml` failed P2 on an idle host: bursting cameras had gaps of 10 s with the cause `storage_unavailable`, while storage worked.

**Cause.** A camera at ten times its declared bitrate falls behind in the encoder's queue. Once its spooled backlog is 10 s long, the writer continues with live video and leaves the rest to the importer. That interval
always got the cause of a storage outage. This was inferred from the gaps' lengths, which equal `minSkippedDuration`.

**Fix.** The interval gets `over_rate` if its video exceeds the rate contract, by the measure that backpressure uses. `TestSkippedBacklogIsBlamedOnStorageOnlyWithinTheRateContract` covers it.
