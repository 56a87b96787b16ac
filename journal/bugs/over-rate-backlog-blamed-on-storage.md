# An over-rate camera's gap was blamed on storage

**Symptom.** `fairness.yaml` failed P2 on an idle host: bursting cameras had gaps of 10 s with the cause `storage_unavailable`, while storage worked.

**Cause.** A camera at ten times its declared bitrate falls behind in the encoder's queue. Once its spooled backlog is 10 s long, the writer continues with live video and leaves the rest to the importer. That interval
always got the cause of a storage outage. This was inferred from the gaps' lengths, which equal `minSkippedDuration`.

**Fix.** The interval gets `over_rate` if its video exceeds the rate contract, by the measure that backpressure uses. `TestSkippedBacklogIsBlamedOnStorageOnlyWithinTheRateContract` covers it.

**Result.** Alternating on an idle host, four runs at a time, the scenario passed 2 of 12 runs before and 9 of 12 after. The other three each had one such gap, of 6 to 10 s, and were not traced. Backpressure
also blamed storage when the first waiting segment was already encoded, although it was part of the excess. That is fixed too, with only a unit test.
