# A standby that won a camera's only session changed the gap's cause

**Found by** the history and API testers, both models. A reboot of a `critical` camera that allows one session was listed as `capture_failover` for 8 of 12 cameras. Reconnections also
got `capture_stalled`, and drains got either of them or `camera_unreachable`.

**Cause.** When the session is free, owner and standby race for it. If the standby wins, the camera moves as `receive_late`, which both nodes took for a fault of the owner. In a drain, the
refused new owner blamed the camera as soon as it had lost it, and the standby could reuse the cause of an old failure of its own.

**Fix.** A writer's status says whether the camera refuses it over an established connection, which shows that its node and network work. Its successor then gives the gap that
writer's cause, and the writer does not call itself stalled. A node that is not the owner attributes a refusal to the owner's session.
On real processes, 0 of 12 reboots and no gap of three drains and a stop of 24 cameras then had a wrong cause.

**Rejected.** A standby that redials less often would lose the race less often, but also protect a camera with two sessions later after each move.

**Cost.** An owner whose own network fails, and recovers before the move, leaves `camera_unreachable`, as it does without a move. A camera that refuses the TCP connection
itself cannot be told from a firewall, and stays under `camera-fault-blamed-on-cluster`.

**Tests.** `TestStandbyThatWinsTheOnlySessionKeepsTheOwnersCause` and `TestDrainIsNoFaultIfTheStandbyWinsTheOnlySession`.
