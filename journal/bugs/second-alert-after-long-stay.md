# A long stay raised a second, unlinked alert

J11 and J52, from the journal; the history tester, a model, reproduced J11. Someone who had been in a zone for over 5 s alerted again
without a link when the owner crashed. A lane that analyzed nothing for 5.5 s did the same, which is one way for a starved cluster to repeat
alerts. J52's own runs were not traced.

**Cause.** Only the dead owner knew that the person was still there. Gateways link alerts of different analyzers within 5 s.

**Fix.** Lanes copy their known alerts, with each object's last position, into the memory of the event group. A new lane reads them, and the
handover's rule omits an object that was seen there within 2 s. After a longer outage it can be someone else, so it alerts with
`possibly_same_as`. Omitting it up to the tracker's 5.5 s was rejected for that reason. Reading the stored alerts would not do: they do not
say whether the object has left.

**Cost.** A capture node with an object in a zone calls each member five times a second. Alerts have a new optional field. If no member is
reachable, or the outage exceeds a minute, the second alert has no link.

**An isolated machine.** A fault run on three machines with all roles had 12 intrusions with two IDs while one machine was isolated or its
link flapped. Each side of the partition raised one and delivered it through its own gateway. In ten the isolated node was the former owner. In
two the owner was healthy, and the isolated side alerted 1.4 s later, as a standby does. Every gateway linked each pair when it delivered its second alert: ten by
`same_as`, two by `possibly_same_as`. Neither side can [know of the other's alert](late-standby-holds-alert.md).

**Tests.** `TestLongStayIsOmittedOrLinkedAfterCrash`, `TestAlertAfterOutageOfAnalysisIsLinked`.

**Longer outages.** A lane now [links across its own outage of any length](weakened-link-tests.md). A new owner that reaches neither its predecessor nor a
record node has no way to know the first alert's ID when it must raise its own. Keeping the reports for more than a minute was not built: a dead owner's
report never learns that its person has left, so later moves would link strangers to it.

**Failed attempt.** With reports kept for an hour, an alert after an outage of 10 minutes had its link. So had a stranger's at a planned move 10 minutes after the crash,
although the owner in between had seen the zone empty. A link that tells an operator of a false identity is worse than a missing one, so the minute stays.
