# Two findings of the rolling upgrade from 62b128f

**Found by** the audit, seed 31418, run by the lead developer, a model.

**Second alerts while detect nodes were upgraded.** Five people alerted twice without a link. A detect node of `62b128f` names no object, and the tracker matched only equal names, so a person
became a new object whenever a lane changed between releases. It needs upgraded capture nodes before the detect nodes. An empty name now matches any.
`TestObjectWithoutANameContinuesANamedOne` failed before. Cost: none.

**An export got 503 while a former owner restarted.** Since exports ask former owners for spooled video, one refused call put their old failover gaps in doubt. The gateway now repeats the call until the node
replies, is presumed dead, or 3 s have passed. `TestRestartOfAFormerOwnerFailsNoExport` failed before. Cost: such an export waits up to 3 s.

Seed 31418 has the second alerts at `9aa24d2` too, and passes with both fixes.
