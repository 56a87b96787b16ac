# Failover gaps were blamed on healthy cameras (history 10)

**Found by** the history tester, a model. 11 of 20 gaps of a machine that had lost its network were `camera_unreachable`.

**Cause.** The cut-off owner's events were ignored only in a hole of up to 15 s that ended in an unplanned epoch. A long GOP or an empty epoch between
defeated that.

**Fix.** A gap event names its node in its ID; a field alone, the first attempt, is lost in the packed index of gaps.
The index looks at every epoch in the hole, and ignores the unconfirmed events of an owner that was replaced
within 15 s of its start. Ignoring them after any unplanned move was rejected: a candidate can win when a camera returns from a long outage.

**Cost.** The node's name in each gap event.

**Tests.** `TestFindGaps`.
