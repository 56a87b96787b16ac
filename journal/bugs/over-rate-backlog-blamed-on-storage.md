# An over-rate camera's gap was blamed on storage

**Symptom.** `fairness.yaml` failed P2 on an idle host: bursting cameras had gaps of 10 s with the cause `storage_unavailable`, while storage worked.

**Cause.** A camera at ten times its declared bitrate falls behind in the encoder's queue. Once its spooled backlog is 10 s long, the writer continues with live video and leaves the rest to the importer. That interval
always got the cause of a storage outage. This was inferred from the gaps' lengths, which equal `minSkippedDuration`.

**Fix.** The interval gets `over_rate` if its video exceeds the rate contract, by the measure that backpressure uses. `TestSkippedBacklogIsBlamedOnStorageOnlyWithinTheRateContract` covers it.

**Result.** Alternating on an idle host, four runs at a time, the scenario passed 2 of 12 runs before and 9 of 12 after. The other three each had one such gap, of 6 to 10 s, and were not traced. Backpressure
also blamed storage when the first waiting segment was already encoded, although it was part of the excess. That is fixed too, with only a unit test.

**The rest.** With both fixes, 5 of 8 runs passed. In each failure the skipped interval began during the burst and lasted to 37 s or later, and the burst ends at 30 s. So most of its video had the declared bitrate, and its mean
was within the contract. An interval that begins inside video which backpressure had found excessive now gets that cause too (`TestSkippedBacklogThatBeginsWithAnExcessIsBlamedOnItsCamera`). Then 10 of 10 runs passed, five at a time on 5 CPUs each.
