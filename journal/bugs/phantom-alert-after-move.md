# After a planned move, `motion` alerted in an empty zone

A regression of [the inherited background](move-repeats-walker-alert.md), found by the clients tester, a model. A worker stood in the zone of
`hazard-line` for 12 s. After drains at 21 and 29 s, 11 of 12 cameras alerted where his legs had been.

**Cause.** The floor under him had not been learned while the camera drifted, and the new lane replaced its own fresh view of it with that. A node that got
the camera back also preferred its own closed lane's background, which was 8 s older still. Replaying the clip through two analyzers gave the phantom either way.

**Fix.** A whole background is used only around differences that are upright or large. A closed lane's scene is used only if the predecessor has none.
No camera alerts in that window now, with drains at 21 and 29 s, at 29 s, or every second. The first version compared the backgrounds at
the highest contrast threshold, and one run of a dark scene with a move every 3 s then lost an entry. At the lowest threshold, which the two runs with fixed
drains repeat, 12 such runs have every entry.

**Cost.** A small, wide object that moves during the handover can alert again. After a move while the worker stands there, 3 or 4 of 12 cameras still
alert once more as he leaves; 3 did before.

**Still open** (`alert-on-uncovered-floor`). An offline replay from 10 s, at each of the five sampling phases, gave that alert in 1 of 5 runs without a move, and in 14 of 30
with a move between 17 and 25 s. Its box is a small part of the floor that he had hidden. No analyzer can learn the floor behind him while the camera drifts, and a successor inherits
that floor. `TestPersonWhoUncoversADriftedFloorAlertsOnce` draws the case without a move.

**Failed attempt.** A small, flat component at rest, where an object of eight times its area had just been, was learned as floor if the background has it within
four cells. False alerts are those of 54 offline replays of `hazard-line`: plain, mirrored and resized, with moves at 17 times.

| variant | false alerts | a faint object that the person leaves behind |
| --- | --- | --- |
| without the rule | 21 | found |
| matching within the threshold of change | 20 | not run |
| matching within 1.5 thresholds | 0 | missed |
| the same, unless it also matches without an offset | 21 | found |

The false components are barely above the threshold, so the variant that removes them hides any faint object, such as a distant person who lies there. It was dropped.

**Test.** `TestSuccessorInheritsNoOutdatedFloor`.
