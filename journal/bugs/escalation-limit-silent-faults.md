# An escalation limit that did nothing, and escalations that vanished

**Found by** using a hub with two cells from the command line.

1. `site set central --escalate-after 2s` succeeded beside the cameras of `Central`, whose alerts then never escalated. The limit now has the spelling check of users and outputs.
2. After the last limit was removed, alerts lost `escalated_at` and the month's report counted no escalation. Reads skip the escalations of a cluster without limits, so a removed limit now stays as 0.
3. With one unreachable cell, the console's availability report failed for all. It now names the missing cells, and so does the CSV file's name. It also has a site filter, without which a month of over 200,000 alerts could not be shown.

**Tests.** `TestEscalationsOutlastTheirLimit` and `hub.test.ts`.
