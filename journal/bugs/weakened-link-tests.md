# Two weakened tests hid unlinked and wrongly linked alerts

J44, found by a reviewer of the history, a model. With their strict assertions, both tests failed.

**The end of a pause.** The simulation permitted two alerts without matching onsets within 0.8 s. A resumed owner finds a person without the true onset,
and its standby raised the alert that it held at the same moment. The owner's polls now say that it is resuming, and the standby publishes what it holds
before it answers, so the owner matches those alerts. That alone left 5 of 6 runs of 1,000 seeds failing, all at pauses of 0.9 to 1.3 s. An owner now
resumes this way after 600 ms, the tolerance of onsets, instead of 1.4 s. 6,000 seeds pass without the exception.

It costs a starved owner one poll after each such pause. A standby of `050efbe` ignores the new field.

**The link after a crash.** With a stay of 10 s again, a second person whom the successor found was linked to the first person's alert too. Each
interrupted alert now goes to one object, the nearest pairs first. The first version paired every open stay with every object, and [snow](alert-flood.md)
on 24 cameras then cost a 25th 4 to 6 of its 10 alerts. A lane now keeps 64 open stays and pairs 8 objects, and all 10 arrive in time.

**The deleted case**, an object that continues elsewhere 20 s later, tested a field that `possibly_same_as` has replaced. It is a test of the lane now. It
also showed that a lane linked nothing after its own outage of over a minute. That minute now ends at the lane's last frame before the outage.

**Tests.** `TestStandbyAlertsWhenItsOwnerFails` (seeds 346 and 417), `TestSuccessorOfCrashedOwnerLinksOnlyTheReportedObject`,
`TestObjectThatContinuesElsewhereAfterOutageIsLinked`.
