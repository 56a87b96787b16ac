# A gateway that was cut off denied confirmed data

History 9, J23 and J33, from the audits and the history tester, all models.

- **Symptom:** 404 for a recorded camera and for a delivered alert; 200 for lists without cameras, holds, segments or alerts.
- **Cause:** absence from the gateway's view, or from the part of the event group that it reached, was taken as absence.
- **Fix:** a 404 needs a successful sync, which concurrent requests share, so its rate limit causes no 503. Without a leader, the gateway asks peers
  whether they have one. If so, lists from its view get 503 once it lacks a change, and recordings once it lacks a record node. An unknown alert gets
  503 while a capture node is silent. Newer events are not listed from one of two members without control or any capture node.
- **A regression of that fix:** any stopped capture node turned 404 into 503. The gateway now asks the other gateways, and returns the alert if one has it. A node that control
  reports as down stops counting once it has sent a final batch with everything stored, or every gateway has run since before its failure and lacks the ID, or an admin has drained it.
  `internal/eventlog/feed/contact_test.go` has each case. It costs one call to each gateway for an unknown ID while a capture node is silent.
- **The same mistake:** such a gateway answers 503 for an unknown token, since clients take 401 as final.
- **Rejected:** comparing the peers' cached revisions, since one higher revision would fail lists throughout a real outage of control.
- **Remaining:** detection takes about 5 s, and a gateway whose reachable peers are all cut off too cannot tell a partition from an outage (`cut-off-gateway-lists`).
- **Cost:** those 503s, and three calls a second for each gateway without a leader.
- **Tests:** those of `role/gateway/view_test.go`.
