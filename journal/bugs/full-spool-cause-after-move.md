# Video that a former owner's full spool refused was listed as `capture_failover`

**Found by** the storage tester, a model: with two capture nodes, full spools and a SIGTERM and restart of one, 3 of 6 cameras had about 80 s with that cause.

**Cause.** The cameras moved again as the outage ended. The node that had been blocked imported its video, and published the gaps that follow an import. But those were only gaps that a later frame had
closed, and its session ended before any such frame. The new writer knew only that it had taken over.

**Fix.** A pipeline that ends after a full spool has blocked it since its last frame notes that gap. It is published only if an import ends at that frame.

**Measured.** In one run of the tester's case, no gap was `capture_failover`, five cameras had `storage_unavailable`, and one had `capture_stalled`.

**Cost.** The event ends when the node stopped waiting, which can be after the successor's first frame. The gap list is not affected.

**What remains** (`full-spool-cause-after-move`). That sixth session resumed just after the move. A node that has lost a camera as the slower one blames itself for a loss before it considers its backpressure.
The test reproduces that path; the real run's events fit it, but do not prove it. Giving backpressure precedence passes the test. That was not adopted, because it also changes the causes
of overloaded nodes, and the scenarios that check those were not run with it.

**Tests.** `TestGapAfterTheImportOfABlockedSuccessorWithAFullSpoolIsStorageUnavailable` failed without the fix. `TestGapOfAFullSpoolKeepsItsCauseIfTheSessionResumesAfterAnUnplannedMove` is the expected failure.
