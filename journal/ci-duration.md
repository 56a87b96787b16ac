# CI in 15 minutes

**Problem.** `.ci/run` took 32 minutes on 32 cores, most of them idle: the packages that judge real time ran one after the other, after everything else.

| option | verdict |
| --- | --- |
| Everything at once, unpinned | Rejected. Four copies of the scenarios beside the browser tests had [all failed](test-reliability.md). |
| Shorter scenarios or fewer seeds | Rejected as weaker. 2,000 seeds found a lost frame that the default 24 did not. |
| **Two stages** | Chosen. Compiling, lint and the simulations use all CPUs. After a `sync`, four lanes run on CPUs of their own. |

One run from a clean clone and empty Go caches, on an otherwise idle host, took 13 min 14 s:

| stage | CPUs | s |
| --- | --- | --- |
| Tools, compiling, lint and simulations | 32 | 320 |
| Go packages under the race detector | 10 | 473 |
| Scenarios | 9 | 398 |
| Audit, then real cameras | 5 | 230 |
| Console | 6 | 221 |

**Wrong guess:** that more packages at once would suffice. A test on the virtual clock limits its process to one CPU, so on a busy host `capture` and `control` took 630 and 687 s whatever ran beside them.
They now run as several processes of eight tests. `control` is still the longest part, because one process has the deletion simulations.

The lanes share the disk and the host's physical cores. That run's `slow-uplink` failure had [a cause in the planner](planner-settling.md#no-tolerance-behind-a-full-uplink); whether the other lanes added to it is unknown.
