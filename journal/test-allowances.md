# Allowances that were added after failures

The lead developer, a model, removed each allowance of the checker, the audit, the scenarios and the browser tests, and ran them again. The planning review had listed them as J43 to J50.

## Removed for good

| where | allowance | what then failed |
| --- | --- | --- |
| Checker, audit | Unlinked second alerts after a pause, a slowdown, a restart of all nodes, or without an onset; duplicates after a stall of the host | Nothing |
| Checker | Linked second alerts of any camera during any capture partition, or at a one-session camera's move. Only the cut-off standby's remain. | Nothing |
| Checker | Lag and alerts were not judged at a one-session camera's move | Lag of 6.3 s: the closing owner was fenced before its last segment. Fixed. |
| Checker | `camera_stalled` for packet loss; an early `stale` was permitted but not required | Nothing |
| Checker | Times above 500 ms of error during any fault | Only congested cameras without RTCP, which keep it |
| Checker | A segment that arrived near its expiry and could not be read was only counted | Nothing |
| Audit | 404 for an alert from a cut-off rack; a `discontinuity` without a missing frame; waiting for five event members; lost `segment` events and slow recoveries as notes | Nothing |
| Audit | `late/` findings never failed CI. They now do, unless the audit's probes measured a stall of the host just before. | Nothing |
| Scenarios | `overload` had 7 detectors, `reconnect-storm` 6 capture nodes, `failover` an earlier pause, and `slow-machines` a narrower partition | See [the idle runs](idle-host-runs.md) |
| Browser and gateway tests | Retries after 503, and timeouts of 300 s and 2 minutes | Nothing |
| CI | `fairness`, `slow-uplink` and `congestion` were left out | A bursting camera's [wrong cause](bug-over-rate-called-stalled.md). Fixed. |

## Now violations, of known bugs

False gaps at a fault (`unproved_join`) and cluster causes at a congested camera's move (`congestion_blamed_on_move`) now fail `bench`. `congestion.yaml` had 10 to 22 of the first
and 5 to 23 of the second a run before this round's fixes of joins and causes. They occur in only some of CI's small runs, and an expected failure must fail every time, so CI's scenarios
tolerate exactly these two kinds. Unit tests are their expected failures.

## Kept

| allowance | reason |
| --- | --- |
| A linked second alert when the owner fails or the standby is cut off; `possibly_same_as` is a link | The brief requires the first alert within 3 s, and forbids no second. The two cases have the same input. |
| An alert from a cut-off rack is missing from the others' lists, now only until the links heal | The brief requires it to be delivered there, and nothing can store it. Without the rule, seed 20309 failed. |
| Second alerts between releases, one of two linked alerts, and a 4 s gap, now only while a node of that role runs the old release | They are the behavior of `62b128f`. Without them, seed 20312 failed. |
| Lag with two record nodes down; `cannot-send` names the record nodes | The brief covers one machine. While no record node is reachable, nothing can be acknowledged. |
| `cannot-send`'s quota of 20 GB | With 11 GB the spools, a tenth of it, overflowed after 11 s. A default spool has 10 GB. |
| `camera_unreachable` before a rejected login; the login backoff | The simulated camera does close its sessions first, and is at fault until the next login. |
| `bench` repeats a refusal that says the disks are being measured | The refusal tells the client to do so, and the brief permits refusals. |
| A hole beside a segment that expired unread is not judged | Such a run is invalid, unless the segment itself was late. |

## Two rules of the checker that were wrong

- **Lag as a burst begins (J12).** `fairness.yaml` seed 3011 had 5.06 s. The camera was one of those that burst: its last frames before the fault shared a segment with the first
  of the burst, which cost four times its quantum. The promise is for other cameras. A segment that overlaps its camera's own burst is no longer judged; the one before it is.
- **The end of the observation (J39).** None of seeds 3005 to 3024 failed on this host, where bursting cameras were up to 18 s behind. With `cost_scale: 3.3`, one of three had the `silent_hole`
  of video that was still queued when the observer stopped, 20 s after the run. The observer now waits up to 40 s, and the scenario keeps video as long. No limit of a promise changed, and more video is verified.
