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
- **Lists need evidence:** that detection took 5 s, and a gateway without any peer never got it. A list now waits for the shared sync. After 0.5 s, or without a leader, it polls the
  peers, and needs one whose leader has no listed change, or half of the record nodes without a leader. An unknown token needs the same for its 401, and so does a single camera once the leader is lost. On real processes, lists kept
  answering through a leader's pause and the loss of all control machines, in at most 1.02 s, and an isolated gateway answered 503 from its first request.
- **Remaining (`cut-off-gateway-lists`):** a room with half of the record nodes gets the same messages whether the other room is lost or cut off. In the first case the console must
  keep its camera list, so no rule serves both. Two tests share that setup.
- **A single camera** is outdated for the 3 s until the leader counts as lost. Confirming it like a list removed that, but 200 sequential reads took 9.0 s instead of 0.08 s, so it was
  not kept. `TestCutOffGatewayServesNoOutdatedCameraBeforeItDetectsTheCut` is expected to fail.
- **Cost:** those 503s, also after the loss of control with most record nodes; up to 20 reads a second at the leader for each gateway, which limits a
  sequential client to that rate; and three calls a second for each gateway without a leader.
- **Tests:** those of `role/gateway/view_test.go`.

**Two record machines.** The history tester, a model, saw an isolated gateway omit alerts that another had listed. On real processes, one of two machines with all roles was cut off for 25 s. Its gateway listed
all 23 earlier alerts and omitted 24, each raised after the cut, and the other side omitted 12 of its. None of them was stored, which needs both machines, and every gateway listed all after the heal. The isolated side
cannot tell the cut from a failure of the other machines, in which its list is right; that is `cut-off-gateway-lists`. Nothing was changed.
