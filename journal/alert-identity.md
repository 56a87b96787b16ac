# One alert per intrusion across nodes

## Problem

A standby, a successor and a partitioned former owner can all see one intrusion. Waiting for agreement would delay alerts,
and suppressing on a guess could hide one.

## Options

| option | outcome |
| --- | --- |
| An intrusion number from the detector | Only the simulator could supply it. Not built. |
| Gateways drop alerts that resemble a recent one | First rejected, because two gateways can keep different ones. Built last: the withheld alert is stored with a mark, and lists have both when the marks are mutual. |
| An ID from the 200 ms slot of the first detection, and a lookup of logged open intrusions | First version. |
| That, with standbys that track intrusions, IDs from 2 s periods, and a 60 ms instead of a 15 ms lookup | Current, together with merging at gateways. |

## Measurements

90 cameras, half of them critical, each showing an 8 s intrusion every 16 s. In 130 s the busiest capture node is killed,
paused, drained, and partitioned from everything, from gateways, from detectors and from record nodes. One run each.

| version | intrusions | missed | duplicates | on healthy cameras |
| --- | --- | --- | --- | --- |
| first version | 605 | 0 | 10 | 3 |
| standbys track intrusions | 598 | 0 | 5 | 0 |
| plus 2 s periods, muted successors and merging at gateways | 581 | 0 | 0 | 0 |

The three came from an owner that was cut off from the record nodes: it alerted, could not log the intrusion, and its
successor first saw the object seconds later. A standby that analyzes without publishing knows the onset. That doubles the
detection work of critical cameras, so it stops for 10 s whenever a detector is saturated. The other five were on cameras that
the checker exempts because their owner had failed and they have no standby.

A run on separate machines then gave two IDs in adjacent slots while a detector was paused. Confirmed intrusions begin at
least 2 s apart, so IDs now use 2 s periods, which hides nine in ten such differences by arithmetic. The guess that the lookup covers
the rest was wrong: an audit found two IDs 4 ms apart across a period boundary after a partition, and a woken owner that alerted
from its socket backlog. Only gateways see both alerts in those cases.

The 5.5 s across which an open intrusion continues is a trade. A failover takes up to 4 s and the logged state is up to 1 s
old. A longer value would suppress the alert of a second object that enters during an outage.

## The lookup's timeout

One `failover.yaml` run on a saturated machine had two IDs for one intrusion, from a successor whose process was 5 s old. A test
that delays the record nodes' answers by 200 ms reproduces that, although the run's own cause is not proven. The timeout for an
object in the first frame was 150 ms, to keep alerts fast. It saved nothing under a single fault, since a lookup ends when all
machines but one have answered. It is now 1 s. The 60 ms for an observed onset stays, because gateways merge those alerts.

With every node and the checker paused at random for up to 12 s at once, one of two runs still had two IDs in adjacent periods.

## Simultaneous lookups

Two runs of 360 cameras with an intrusion every 8 s shared 8 saturated cores, so owners' frame ages kept unmuting their standbys. Nodes
published two IDs for 7 of about 8,200 intrusions, and the checker reported 3. In each of those, both nodes published within 90 ms of
each other, after lookups that found nothing. Gateways cannot merge such a pair consistently, because they receive it in different orders.
Both runs also failed on frame age, lag and missed intrusions; one run alone on those cores passed.

| option | verdict |
| --- | --- |
| The standby delays its alert | Not built. Under load the owner's delay varies by seconds, so collisions stay as likely. |
| One record node arbitrates by compare-and-swap | Not built. The owner would have to wait for that node, and its failure needs a second rule. |
| The standby logs a claim, waits 200 ms and looks up again (Fischer's mutual exclusion) | Chosen. The owner's path is unchanged. A standby's new alert is 200 ms later. |

A claim counts as an ended intrusion. As an open one, an abandoned claim would give its ID to another object up to 5.5 s later.
A node of the previous release ignores `IsClaim` and repeats the claimed alert, which also gives one ID.

No later run had a `duplicate_alert`. Nine runs on [stalling nodes](owner-changes.md#many-moves-on-stalling-nodes) had none, and the eight
whose logs were counted had 161 claims and no second ID. The saturated pair was not repeated. Four loaded runs of `handover-faults` still
had 3 second IDs, 0.6 to 1.9 s after the first, which the gateways withheld. The traced one followed an owner that reached no record node.

Reading the list code showed two ways in which a withheld ID reached a client anyway. Each has a test, and neither was seen in a run.

| case | fix |
| --- | --- |
| The publisher stores the alert before a gateway stores the mark. | A list also applies its own gateway's decision. |
| The replacement is before the list's interval, or on another page. | Every list looks up replacements by ID, as state indexes did. |

# Replacement: one immutable alert per tracked object

Everything above was removed: the time-bucket ID, the lookup in the intrusion log, the claim, and the marks that hid
copies. It had two faults that no further rule could mend.

- The unit was "something is in zone N", so a newspaper in a zone hid every later person.
- Analyzers agreed on a name before publishing, over a store that may lose writes. One lost "ended" record made the next
  intrusion of a `critical` camera reuse the old ID, which gateways then dropped.

## Options, in a model of 100,000 scenes

| design | result |
| --- | --- |
| Fold both analyzers' observations into one alert, by time, by track or by onset | Two gateways delivered different IDs in 12 to 21% of scenes, and the grouping hid a person in 20 to 50%. |
| Immutable alerts; a standby publishes what is after the owner's watermark | Misses people, because the two confirm one entry at different frames. |
| The same with a margin of 1.2 s, and `same_as` for matching onsets (chosen) | No miss. Two IDs in 1.1% of crashes and 56% of lasting false suspicions, 99.7% of them linked. |

## What the implementation added

- **The lanes poll each other themselves.** The role follows from `Camera.Owner`, so the recording code no longer tells a
  lane whether it is muted or a backup.
- **A new owner waits for its predecessor's last report.** Otherwise an entry in the last poll interval of a drain gets two
  IDs. The predecessor publishes until its successor analyzes, and its report outlives its lane by 5 s.
- **An object that is present when a lane starts has no onset.** It matches a reported alert by its latest box instead, or
  every drain would repeat the alerts of whoever stands in a zone. After a crash without a standby there is no report, so
  such an object alerts again, unlinked. Linking it by position was rejected: a second person at the same spot would be
  acknowledged with the first.
- **The watermark is in confirmation time, not onset time,** so that a dwell time of a minute does not hold it back.
- **Wrong guess: judging lateness by the watermark.** During an outage of the record nodes every standby took its owner for
  late, and doubled each alert that the owner had delivered. A standby now judges by the analyzed frames, and keeps holding
  an alert until the owner has stored its own.
- A partition between owner and standby gives two linked IDs. The standby cannot tell it from a crash.

A property test runs both lanes through drains, crashes and false suspicions with random storage delays. It requires an alert
for every person, and permits a second one only under a false suspicion, linked.

## Tracking

Objects are tracked in the whole picture, so that a person who leaves a zone is not continued by another who enters there.
Matching by box centers broke whenever a walker's blob merged with someone's behind them (one extra alert in `campus`);
the feet are stable, so they are matched. Letting a new track inherit from any vanished reported one hid the second entry
of `campus`, where someone steps in just where another has stepped out. It now inherits only from one that vanished
inside a zone.

Requiring the model to see an object twice was tried against one false alert, in which a passer-by's box took in a tripod that
stands in the zone. It did not remove that alert, and delayed a dark entry to 1.2 s in 3 of 6 runs, so it was removed.

The synthetic path is unchanged. `scenarios/detection-latency.yaml`, three alternating runs each: p99 of onset to alert
199.9, 206.3 and 201.5 ms before, and 203.1, 201.5 and 202.3 ms after.

## Objects that an analyzer finds in the zone

The decision above to leave such an alert unlinked was wrong. A successor, a restarted owner and an owner that returns from
a partition all start with the object in the zone. With an intrusion every 10 s, `leader-faults` and `partitions` had 15 unlinked
second IDs, each without an onset, and the checker rejected 5.

| option | result |
| --- | --- |
| Drop the alert if it matches the dead owner's last report | Not built. Nobody saw the outage, so the object can be someone else. |
| Link it to another analyzer's alert of the last 5 s within two box widths | All 59 second IDs of those scenarios are linked. With intrusions of 20 s across two crashes and two drains, 1 of 7. |
| Also copy each owner's report to one other capture node, and link by the object's last box (chosen) | 6 of 6 in that run. The first rule stays for a former owner, which has nobody to ask. |
| Put the report into the heartbeat | Not built. It would be lost whenever the control leader fails with the owner. |

Neither link withholds anything: the alert is published and outputs send it. It does share the first alert's state, so
someone who takes another's position during an outage can appear as acknowledged. Each link is therefore one to one, and a
further object stays unlinked. Lists read 30 s around each alert for matches, so an older first alert is not linked.

- The long run also showed a duplicate without any failure. A lane reported only its own alerts, so the second of two moves
  repeated the first owner's. It now reports those that it took over too.
- Matching required different node names, which a restarted owner does not have. It now compares the lanes' start times too.
- A node of `62b128f` publishes whenever it writes or suspects its owner, and relied on the removed intrusion log. A rolling
  upgrade had 2 second IDs in 142 intrusions. They can be linked but not prevented.

## Alerts beyond the labelled entries

The benchmark counted 26 to 29 such alerts for `motion`. The first entry of `campus` is two people, so one in each of its 12 variants
is right. Most others came when those two parted after 2 s as one blob: the covered track stayed where it was, and ended. It now moves
with its cover. Replaying the same detections through both trackers gives 192 alerts before and 165 after, with every entry in both.
What remains is a person whom a stripe, drawn over the clip, cuts in two.

The model finds the first entry of `campus-infrared` 0.9 to 1 s late in 3 of 5 sampling phases, and 2 of 4 runs delivered it after 1.02 and 1.05 s.
The change test passes every one of those frames; YOLOX-Nano scores them 0.25, 0.48, 0.48 and 0.37. A `min_confidence` of 0.45 would find
the entry 0.6 s earlier. The default stays at 0.5, because changing it for one clip would fit it to that clip.

# Second alerts beside a healthy owner

The 6,000-camera run failed on two such alerts, and the audit's E8 is the same fault. Three rules of the handover allowed them.

| rule | how it gave a second ID |
| --- | --- |
| One failed poll (400 ms) made a standby or a candidate publish everything that it held. | A standby that lacks CPU or bandwidth fails its own polls. |
| Only a held alert was compared with the peer's, and only with the peer's latest report. | A lane that had started to publish raised an alert for an object that it confirmed after its predecessor. |
| An object without an onset matched only a box of the same 600 ms. | A successor's first frame can be from a cached GOP, or follow a pause of the camera. |

Longer timeouts were not tried, because each leaves the same race. `handover.go` states the four rules that replaced these.

- Polls carry reports both ways, and every lane keeps each published alert with its object's stay. Matching runs before every
  decision, whoever publishes.
- The role of publisher is handed over: a new owner starts when each former one has answered without a claim.
- A failed poll decides nothing. Waits count timer ticks, so a slow process does not take its own delay for its peer's.
- A lane that knows an unstored alert publishes it again under the same ID, where it used to raise its own.

The cost: if an owner dies and control does not move the camera, its standby alerts after 1.4 s instead of 0.4 s. A standby that hears
nothing from its owner for 1.4 s still raises a second alert, because it cannot tell that from a crash.

The simulation runs four dispatchers through trials, moves in consecutive steps, late views, lost polls, stalled followers and outages of
the event group. 11,000 seeds give each person one ID within 3 s. Removing one rule at a time shows what it covers:

| mutation | first failing seed |
| --- | --- |
| A failed poll counts as silence | 0 |
| A new owner does not wait for answers | 0 |
| Unstored alerts are not published again | 2, with a failing owner |
| Overdue alerts are not raised | 0, with a failing owner |
| Waits continue across a pause of the process | 10,275 |
| `ActivePeers` is ignored | none in 11,000, so it has a test of its own, which fails at seed 0 |

## Links by position share nothing

A link without two onsets can join two persons, and the console showed them as one row with one state.

| option | verdict |
| --- | --- |
| Keep such links in `same_as`, and share state only between matching onsets | Built first. The console and every client that groups by `same_as` would still hide the second person. |
| A separate field, `possibly_same_as` (chosen) | `same_as` has one meaning again, and no client changes. Both checkers accept either field where they accepted `same_as`. |

The replicas of reports were removed. Each node hashed its list of capture nodes five times a second to choose a holder. A capture node's
view has only the nodes that its cameras name, so in a large cluster an owner and its successor could choose different holders. All that
a replica still gave was a hint. An object that has stayed for more than 5 s when an owner without a standby crashes now alerts again
with no link, and lists read 5 s around an alert instead of 30 s.

## The late infrared entry

The cause is underexposure. The person enters at the frame's edge, and scores 0.53 in the gray clip and 0.28 in the same clip at 40% brightness.
Amplifying that picture restores 0.54. Area averaging instead of bilinear scaling, tried against the noise, changed nothing (0.26 to 0.28).

Options were judged on every person of both clips at 2 fps, not on that entry. The table counts those of the 1,012 daylight detections (model-labelled) that
still score 0.5, and in parentheses the detections that daylight lacks.

| input | color, 40% | gray, 40% | gray, 25% |
| --- | --- | --- | --- |
| Unchanged | 950 (1) | 900 (1) | 910 (2) |
| Gain on luma and chroma | 936 (0) | 930 (0) | 931 (1) |
| The same with area averaging | 943 (0) | 933 (0) | 933 (1) |
| Gain on luma only (chosen; the same for gray pictures) | 947 (0) | 930 (0) | 931 (1) |

The gain makes the 99th percentile of the luma white, and is at most 4. Neither constant was tuned, and `min_confidence` is unchanged.

`make benchmark-footage` at 0172f20, four runs: the model alerts on all 36 entries within 0.55 to 0.63 s, with no false alert. The slowest is still that entry.

## A standby on a slow machine

`slow-standby.yaml` gives one machine 0.12 cores, and another a link of 40 Mbit/s. The rules above passed it in two runs, and failed a third with
5 second alerts. With 90 Mbit/s both runs failed, with 4 and 8. The traced standby heard nothing for seconds, while its own alerts got out.
The wrong guess was that counting timer ticks protects a slow node: its ticks are on time when only its link is slow.

| option | result |
| --- | --- |
| Suspect the own link when most peers are silent | Not built. The loss of a rack looks the same. |
| Raise only after reading the stored alerts from the event group | The commit before the chosen one. A standby is then mute if its owner, control and the event group fail together: seed 280 of the simulation. |
| The same, but only if a lane of this node has been over 600 ms late, and for at most 30 s (chosen) | Both simulations pass 3,000 seeds. The two failed scenario seeds that were repeated pass. |

A node that keeps up and hears nothing cannot tell a partition from a crash, and still raises a linked second alert. A late node
whose owner, control leader and event group are all unreachable alerts up to 30 s late.

## An owner that reconnects after its standby

The audit found a second ID after a camera's outage (G1). The standby had reconnected first and alerted. The owner judged that alert expired,
because it was more than 5 s from its own newest frame, and raised another. An alert now expires only when it is also 5 s from the present.

## An owner that was paused

A resumed owner was still the publisher, and alerted on whoever stood in a zone before it had heard its standby (the audit's F2). It now gives up the role
at the first decision after a pause, polls its standby and candidate, and starts again by the rule for a new owner.

| 1,000 seeds with a pause of 0.5 to 6 s | persons with a second ID | not linked by onset |
| --- | --- | --- |
| Before | 502 | 448 |
| The owner starts anew | 68 | 20 |
| A standby also gives a waiting claimant its 600 ms, whatever that has analyzed | 60 | 12 |

The remaining unlinked pairs are raised within one exchange of reports, as the pause ends. The simulation now permits no other, and no third ID, in 10,000 seeds.
My first bound for that exchange, 0.5 s, forgot a lost poll and failed at seed 760. An owner without a standby has nobody to ask, and is unchanged.

## An owner that was taken for dead

In [a run with 100 cells](second-run-with-100-cells.md#why-the-last-were-last), an owner without standbys was silent for 1.4 s and five intrusions got two alerts. The successor of a dead node publishes without a handover, but the resumed
owner stayed the publisher until a poll succeeded, even with the move in its view. The run kept neither the alerts' nodes and links nor the time at which that view arrived, so it does not show which row below applied.

| 1,000 simulated seeds with that timing, and polls that fail for up to 0.6 s more | second IDs before | after |
| --- | --- | --- |
| The view arrives before the first result | 159 | 0 |
| The view arrives 0.3 s after it | 316 | 316 |

Every pair was linked. A node now ends its claim when its view says that it was taken for dead. It then holds alerts like a standby, and publishes them if its lane closes before it has heard a publisher.

The second row is `resumed-owner-second-alert`. A fix must hold a resumed owner's alerts until control has confirmed its view, for at most 1.4 s. That delays the alerts of starved machines, which were already up to 3.9 s late in the
same run, so it needs a comparison on real starved processes. It was not built.
