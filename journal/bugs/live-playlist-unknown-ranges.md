# A live playlist took unknown video for absent

**Found by** the client tester, a model: on a gateway without control, a playlist stayed at status 200 and 59 s behind after the camera had moved. A model found
the wrong discontinuity numbers by reading the code.

**Cause.** The playlist used the runs and ignored the missing ranges. So an uncertain end looked like a silent camera, and a gateway that took over a view counted an
unreachable or lost range as a gap. A gap whose preceding run had expired was not counted.

**Fix.** An uncertain end gives 503 once the playlist is 7 s behind; an immediate 503 would stop players at each failover. A gateway that has not followed the view answers
503 or 410 for a missing range. One that has followed it remembers where its last run ended.

**Tests.** `video/live_test.go`.
