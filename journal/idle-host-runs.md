# Scenario runs that had failed without a trace

The lead developer, a model, repeated them on the 32-vCPU host, with data on tmpfs. "Idle" means that nothing else ran. The IDs are those of the planning review.

| run | host | result |
| --- | --- | --- |
| S1: `metro-local`, seed 90417, `d88b1ff` | Idle; the run used 27.3 cores, with 130 to 330 runnable threads | No collapse: lag 3.7 s, alerts within 0.95 s, none missed. One wrong cause, of a vanished camera that was moved. Invalid, because the checker's reads fell behind. |
| The same with 4,000 cameras, seed 90419 | Idle | Two such wrong causes at `d88b1ff`. Passes at `80da539`, on 21.5 cores. Sizes in between were not tried. |
| `failover`, `d88b1ff` | Idle | Passes, with RSS growth of 191 MiB. That was before its pause moved back by 1 s. |
| J12, J39: `fairness`, seeds 3005 to 3024 | Six idle, the rest busy | 17 pass. One had the [checker's mistake](test-allowances.md), and two a [wrong cause](bugs/over-rate-called-stalled.md). |
| J13: `slow-uplink`, seeds 3006 and 3007 | Four runs at once | Pass, with 3.2 and 2.6 s of lag. The earlier 7 s did not recur. |
| J5, J15: `congestion`, seeds 8 and 3005 | The same | No unlisted segment, silent hole or missed intrusion. False gaps and wrong causes are known issues. |
| J14: `slow-cpu`, `8f4fe42` | Busy | The promises hold. With 0.2 cores, earlier video was stored after 21 s (target 15 s). The video of the first 4 to 5 s was imported only once the fault had ended. |
| J6, J14: `slow-machines` with 300 cameras, seed 2605, `8f4fe42` | Busy | One false gap of 1 ms, and nothing else. It is a substitute: J6's `metro` rehearsal was not repeated. |
| J15: `overload` with five detectors | Saturated by other work | Missed intrusions and frame ages of 4 to 5 s: the detectors got too little CPU. It also exposed a [rate limit](bugs/over-rate-evicts-others.md) that dropped admitted video, which was undone. |
| The same, `80da539` | Idle | Passes. |
| `reconnect-storm` with five capture nodes | Idle; 2 to 13% of the CPU was left | **Fails:** 17.9 s of lag at `d88b1ff`, 8.9 s at `8f4fe42`. |
| The same load a node, 800 cameras, `80da539` | Idle; 10 to 21% left | **Fails:** 5.8 s. |

J4, the design limit, needs more than this host, since a quarter of it already does.

## The storm

The late cameras are those that have just returned. One of them had no acknowledgement for 18 s and then caught up, while the median lag was 1.3 s. By the code, a camera's segments wait
for its session setup, and setups get at most half of the encoder slots. 160 setups of 50 ms on two slots take 4 s on dedicated cores, and longer on shared ones. The second run shows
that a saturated host is not the whole cause. Setups now [use idle slots](bugs/reconnect-storm-lag.md), which was not enough for the full scenario.

## Upgrade audits at `abed987`

On a busy host, one run each. From `050efbe` the rolling and the crash upgrade pass, and from `62b128f` the rolling one. **Its crash upgrade fails** (seed 427007) with 5.1 and 5.7 s of lag on two cameras, and no other finding.
Both segments were the first of a new epoch: a rebalance had begun 1.9 s before the audit killed two record nodes together, and they were acknowledged within 0.5 s of those nodes' return.
That matches J7, in which a successor cannot seal while a write quorum is down. The run was not repeated.

The same audits at `5acf385`, on new seeds, had the same outcome: only the crash upgrade from `62b128f` fails, with 5.5 s of lag on one camera whose rebalance began 2.1 s before two record nodes were killed.

## The last runs

| run | host | result |
| --- | --- | --- |
| `combined`, seed 4104, `cff0f7d` | Idle | No violation, but [invalid](test-allowances.md). |
| The same with a retention of 30 s | Other tests filled the host from 55 s on | **Fails** with up to 13.3 s of lag, from 56 s on. |
| `combined`, seed 4105, `5acf385` | One small cluster beside it | Passes. |
| `metro-local`, 4,000 cameras, seed 4106, `5acf385` | The same | No violation, but invalid: 254 segments expired before all their checks. |
| The same, seed 4107, `5755b6f` | Idle | Passes on 27.7 cores. `80da539` needed 21.5; the difference was not traced. |
| `metro-local`, 6,000 cameras, seed 4108 | Idle; 30.8 cores | Invalid, with 670 violations. They were not traced. |
| `reconnect-storm`, seed 4103, `cff0f7d` | Idle | **Fails** with 7.7 s of lag, and no second alert. 800 cameras pass (seed 4102). |

## Upgrade audits at `6dca94e3`

On a busy host, one run each. Both audits from `050efbe` pass, and so does the crash upgrade from `62b128f`. **The rolling upgrade from `62b128f` fails** (seed 5113) with one linked second alert. One of the two alerts has
no onset, so it is from the last node of that release, from which a rebalance had begun to move a camera 2 s earlier. That matches `move-between-releases`; the log does not name the camera. The run was not repeated.
