# A standby held an alert for 30 s

J16, from the journal; the history tester, a model, reproduced it. With the owner, control and the event group down, the standby's alert
came 30.2 s late. Another camera's frozen substream sufficed.

**Cause.** To avoid a second alert, a node with any late lane raised nothing until it had read the stored alerts.

**Fix.** That wait is deleted. A standby reads the event group during the 1.4 s for which it waits for its owner anyway, and raises its
alert then with or without an answer. Limiting the wait to a late lane's own alerts was rejected: a lane that is 0.7 s late is healthy, and
must alert within 3 s.

**Cost.** A standby that hears neither its working owner nor any record node for 1.4 s raises a second alert, linked by `same_as`.
`slow-standby.yaml` can show that.

**Tests.** `TestLateStandbyWithoutAnswersAlertsInTime`. `TestStandbyOnSlowLinkRepeatsNoAlert` demanded no second alert from a standby
without any answer, which only the 30 s wait could give. Its standby now reaches the event group, and the first test took over its fault.

One run of `slow-standby.yaml` after the fix failed on one such alert, 0.4 s after its link was limited. `handover-faults.yaml` and `partitions.yaml` passed.
