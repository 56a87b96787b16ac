# A clean reboot of the leader's machine lost video (history 2)

**Found by** the history tester, a model. Its capture node closed every session 200 ms after SIGTERM, and 19 of 20 cameras lost up to 2 s.

**Cause.** A stopping node gives up at the first reply without a successor. A new leader sent that reply until its first plan, and any leader while
the only successor's heartbeat was late.

**Fix.** A leader denies a successor only when every other capture node is dead or leaving. A node keeps the last answer for 6 s, which covers an
election. Ordering the systemd units would not cover a change of leader during another machine's stop.

**Cost.** When all control nodes stop before they learn that all capture nodes stop too, those exit after 6 s instead of 3 s.

**Tests.** `TestStoppingNodeKeepsItsSuccessorUntilThatIsDead`.
