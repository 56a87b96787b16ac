# After a planned move, `motion` alerted in an empty zone

A regression of [the inherited background](bug-move-repeats-walker-alert.md), found by the clients tester, a model. A worker stood in the zone of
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
that floor. No fix was tried: ignoring what appears where an object has just been would also hide a second person or an item that is left behind.
`TestPersonWhoUncoversADriftedFloorAlertsOnce` draws the case without a move.

**Test.** `TestSuccessorInheritsNoOutdatedFloor`.
