# A leader with a congested inbound link moved every camera onto that link

Found by the history tester, a model. Three machines had all roles and 18 cameras, and for 30 s the leader's machine received 2 or 4 Mbit/s behind a queue of 500 ms.
The cameras of both healthy machines moved to the leader's as `owner_dead`, and lost up to 26 s of video.

**Cause.** Heartbeats from other machines arrived after their timeout of 400 ms, so all were retries, which end no silence. Those of the leader's own capture node do not cross
the link. Raft tolerated the delay, so the leader could commit its verdicts.

**Rejected without a run.** Waiting while no other machine is heard also delays the failover of a second machine or rack that is really dead. Handing over the leadership
would repeat for ever if every link were slow.

**Fix.** A trace showed that heartbeats kept arriving, 0.4 to 3.7 s after the cluster time in them. A dead node sends no late heartbeats, so they are evidence that an ordinary
failure cannot produce. While every heartbeat from outside the leader's machine, or its failure domain, has been over 200 ms late for 500 ms, and they come from two or more machines or
domains, the monitor restarts the timeouts of the nodes outside. That lasts up to 2 s beyond the congestion, for TCP's retransmissions. The planner is unchanged, and moves the cameras
of the leader's machine away by trials. The script then passed in 7 of 7 runs, at 1 to 4 Mbit/s and with queues of 120 to 1,500 ms.
The case of a failure domain has run only on the virtual clock.

**Cost.** A capture node that dies during such a congestion is replaced after up to 13 s instead of 1 s.

**Two regressions,** found by the last history tester, a model. Two machines of one congested remote rack counted as two origins, so their cameras left after 6 s instead of 2 s. A lossless queue of 230 ms at a leader
without a capture node delayed the failover of a dead machine to 13 s. Another rack is now one origin, only a delay above 350 ms counts toward the origins, and the rule applies only if a capture node is on the leader's
side. `TestDelayAtTheLeaderPostponesNoFailoverWithoutNeed` and the case "one other rack is late" fail without that. Both of that tester's scripts, and the first tester's, print OK.

**Still open.** With only one other machine or rack running, its late heartbeats may be its own fault, and the leader still takes its cameras. So it does if no
late heartbeat of two machines arrives within the first second.

**Tests.** `TestCongestedLeaderSuspectsNoNodeBehindItsLink` and `TestDeadNodeFailsOverWhileTheLeaderIsCongested` fail without the fix.
`TestFailoverBesideTheLeaderTakesOneSecondWithoutCongestion` has the ordinary failures, and `TestCongestedLeaderOfTwoMachinesLeavesTheOthersCameras` is the expected failure.
