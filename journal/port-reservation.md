# Reserving loopback ports

**Problem.** A CI run failed with `bind: address already in use` in a node that the launcher had just given
a free port. The launcher checked a port, closed it and passed the number to a child process. Each cluster
took about 20 consecutive ports from a random start among 14,336, and one test package starts a dozen
clusters at once, so two ranges overlapped in a few percent of runs. Four more copies of the same
check-then-bind logic were in test helpers, two of them in a range that overlapped the launcher's. The
port of a killed node was also free for any other cluster until the node restarted.

**Wrong guess.** A random start was thought to make collisions negligible. It does for two clusters, not
for every pair among twelve.

**Options.**

| option | verdict |
| --- | --- |
| Retry the start with other ports | Does not protect a killed node's port, and hides real bind errors. |
| Pass bound listeners to the children | A killed node's port would keep accepting connections, unlike a real crash. etcd, Mosquitto and MediaMTX take no descriptor. |
| A random 127.x.y.z per cluster | Only Linux routes the whole range. |
| Lock files | Need a directory that every user can write, and ignore network namespaces. |
| **Hold a UDP socket on the same port** | Chosen. The kernel makes it exclusive, it leaves TCP free, and it ends with the process. |

`loopback.Reservations` is now the only port allocator. Programs other than faircam can still take a
reserved port; the node then exits with an error that names it.

**Event stores in tests.** `TestWipedMemberCountsForNothingUntilItHasCopied` failed once, with a read that should have had no quorum. Its stores
listened on port 0, and all tests share one certificate authority. Starting another test's store on the stopped member's port gives the same
failure, although that run's own cause is not proven. `eventlogtest.Cluster` now reserves its ports.
