# A late session stored frames that an import had just stored

**Found by** seed 1433 of `TestStackedFaultsLeaveAValidLog`. Seven frames were in the log twice.

**Cause.** An idle writer promised an importer to append nothing before a floor, and compared only its next segment's stored time with it. That time
was 2.7 s after the capture.

**Fix.** The writer subtracts the segment's time error. It then takes over again and joins its video to the import.

**Cost.** One more epoch when a camera returns just after an import.

**Tests.** That seed, in `make test-simulation`.
