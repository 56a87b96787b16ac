# Peers' usage queries delayed writes by seconds

**Found by** a reviewer, a model, by reading the fix for excess that is spread over nodes.

**Cause.** Each answer scanned all extents under the store's mutex, which every write needs. When control reports short space, all peers with nearly full disks ask at once.

**Fix.** One scan serves all queries for a second, and is then released. An old answer only lowers the caller's count.

**Measurement.** An index of 600,000 synthetic extents got 99 queries, at once or spread over a second, on a busy host. A stand-in for a write took the mutex three times. In six runs each, its longest wait was 3.6 to 4.0 s before,
and 20 to 40 ms after. It was not measured on a cluster of that size.

**Test.** `TestUsageQueriesOfAllPeersShareOneScan`.
