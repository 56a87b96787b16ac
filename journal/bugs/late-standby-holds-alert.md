# A standby held an alert for 30 s

J16, from the journal; the history tester, a model, reproduced it. With the owner, control and the event group down, the standby's alert
came 30.2 s late. Another camera's frozen substream sufficed.

**Cause.** To avoid a second alert, a node with any late lane raised nothing until it had read the stored alerts.

**Fix.** That wait is deleted. A standby reads the event group during the 1.4 s for which it waits for its owner anyway, and raises its
alert then with or without an answer. Limiting the wait to a late lane's own alerts was rejected: a lane that is 0.7 s late is healthy, and
must alert within 3 s.

**Cost.** A standby that hears neither its working owner nor any record node for 1.4 s raises a second alert, linked by `same_as`.
`slow-standby.yaml` can show that.

**Why that stays.** Undoing the fix would again hold a first alert for 30 s, which is worse than a linked second one.
A standby without any answer has the same input whether its owner has alerted or has crashed. It must publish within
3 s in the second case, so it publishes in the first. Two other ways to one ID were rejected by reasoning and by the
[earlier designs](../alert-identity.md), not built again:

- An ID derived from the entry. The two lanes have different frames and capture times, so every quantization has boundaries that give one
  person two IDs, and cells that give two persons one, which suppresses a first alert.
- A gateway that omits a matching alert. A match by onset can be a second person beside the first, whose alert the owner never sent. Two
  gateways also keep different IDs.

**Tests.** `TestLateStandbyWithoutAnswersAlertsInTime`, `TestStandbyThatReachesEventGroupRepeatsNoAlert`. The fix first weakened the fault of
`TestStandbyOnSlowLinkRepeatsNoAlert`, which was wrong. It has its original fault, seeds and limits again, as an expected failure: 70 of its
100 seeds have a second ID. Its 3 s limit is outside the expected failure.

One run of `slow-standby.yaml` after the fix failed on one such alert, 0.4 s after its link was limited. `handover-faults.yaml` and `partitions.yaml` passed.

**A longer wait.** Holding the alert until its frame is 2.5 s old, the most that the 3 s allow, was built and run. It left 69 of the 100 seeds with a second
ID, and would delay every alert of a crashed owner's standby, so it was dropped. In a further failing run of `slow-standby.yaml`, the standby's machine lost
its heartbeats too, and control declared it dead 2 s after its link was limited.
