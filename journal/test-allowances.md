# Allowances that were added after failures

The lead developer, a model, removed each allowance of the checker, the audit, the scenarios and the browser tests, and ran them again. The planning review had listed them as J43 to J50.

## Removed for good

| where | allowance | what then failed |
| --- | --- | --- |
| Checker, audit | Unlinked second alerts after a pause, a slowdown, a restart of all nodes, or without an onset; duplicates after a stall of the host | Nothing |
| Checker | Linked second alerts of any camera during any capture partition, or at a one-session camera's move. Each further alert now needs a fault of its own. | Nothing |
| Checker | Lag and alerts were not judged at a one-session camera's move | Lag of 6.3 s: the closing owner was fenced before its last segment. Fixed. |
| Checker | `camera_stalled` for packet loss; an early `stale` was permitted but not required | Nothing |
| Checker | Times above 500 ms of error during any fault | Only congested cameras without RTCP; see below |
| Checker | A segment that arrived near its expiry and was never read was only counted | Nothing |
| Audit | 404 for an alert from a cut-off rack; a `discontinuity` without a missing frame; waiting for five event members; lost `segment` events and slow recoveries as notes | Nothing |
| Audit | `late/` findings never failed CI. They now do, unless the audit's probes measured a stall of the host just before. | Nothing |
| Scenarios | `overload` had 7 detectors, `reconnect-storm` 6 capture nodes, `failover` an earlier pause, and `slow-machines` a narrower partition | See [the idle runs](idle-host-runs.md) |
| Browser and gateway tests | Retries after 503, and timeouts of 300 s and 2 minutes | Nothing |
| CI | `fairness`, `slow-uplink` and `congestion` were left out | A bursting camera's [wrong cause](bugs/over-rate-called-stalled.md). Fixed. |

## Now violations, of known bugs

These now fail `bench`, each under a kind of its own:

| kind | known issue |
| --- | --- |
| `unproved_join` | `unproved-joins` |
| `congestion_blamed_on_move` | `camera-fault-blamed-on-cluster` |
| `late_without_rtcp` | `congested-session-start` |
| `standby_second_alert` | `isolated-standby-second-alert` |
| `one_session_move` | `one-session-camera-moves` |
| `login_backoff` | `login-backoff` |

Most occur in only some of CI's small runs, and an expected failure must fail every time. CI's scenarios therefore tolerate exactly these kinds, and unit tests are their expected failures.
The audit still accepts the cut-off standby's linked alert. [bug-login-backoff.md](bugs/login-backoff.md) has the login backoff.

## Kept

A reviewer, a model that wrote none of these, agreed with each, and with the two rules below. It rejected two more, the login backoff and the cut-off standby, which became violations.

| allowance | reason |
| --- | --- |
| A linked second alert when the owner fails; `possibly_same_as` is a link | The brief requires the first alert within 3 s, and forbids no second. |
| Unlinked alerts during a fault of the camera other than a burst | The fault can hide the object. Not reviewed in this form. |
| An alert from a cut-off rack is missing from the others' lists, now only until the links heal | The brief requires it to be delivered there, and nothing can store it. Without the rule, seed 20309 failed. |
| Second alerts between releases, one of two linked alerts, and a 4 s gap, now only while a node of that role runs the old release | They are the behavior of `62b128f`. Without them, seed 20312 failed. |
| Lag with two record nodes down; `cannot-send` names the record nodes | The brief covers one machine. While no record node is reachable, nothing can be acknowledged. |
| `cannot-send`'s quota of 20 GB | With 11 GB the spools, a tenth of it, overflowed after 11 s. A default spool has 10 GB. |
| `camera_unreachable` for up to 3 s before a rejected login | The simulated camera does close its sessions first. |
| `bench` repeats a refusal that says the disks are being measured | The refusal tells the client to do so, and the brief permits refusals. |
| A hole beside a segment that expired unread is not judged | Such a run is invalid. |

Not done: CI's scenarios still have 24 light cameras, the audit checks no more promises than before, and the RTSP tests on real sockets tolerate errors before the first frame.

## Two rules of the checker that were wrong

- **Lag as a burst begins (J12).** `fairness.yaml` seed 3011 had 5.06 s. The camera was one of those that burst: its last frames before the fault shared a segment with the first
  of the burst, which cost four times its quantum. The promise is for other cameras. The frames that share a segment with their camera's own burst, at most 1.5 s of them, are no longer judged.
- **The end of the observation (J39).** None of seeds 3005 to 3024 failed on this host, where bursting cameras were up to 18 s behind. With `cost_scale: 3.3`, one of three had the `silent_hole`
  of video that was still queued when the observer stopped, 20 s after the run. The observer now waits up to 40 s, and the scenario keeps video as long. No limit of a promise changed, and more video is verified.
  At that cost scale, the seed that had failed (3005) and two others now pass.

## The retention of `combined` and `stalled-feed`

A full-size `combined` run (seed 4104, `cff0f7d`) had no violation but was invalid: 18 segments expired unread, one for each frozen camera. A freeze stops in the middle of a frame, which arrives when
it ends, 25 s later and past the retention of 20 s, so no observer can read it.

A first change raised both retentions above the freeze. Expiry then overlapped the faults for less time (15 s of 25, and 3 s of 18), so it was undone. The files have 20 s again, and the checker counts a segment
whose event arrives after its expiry as late, not as unread. For a healthy camera that is still a lag violation. CI's shorter versions freeze for less than the retention, and verify the interrupted frame.
`TestOnlyASegmentThatWasAcknowledgedAfterItsExpiryMayStayUnread` shows the rule and its limits.
