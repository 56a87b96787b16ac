# A failing message blocks its camera on a quiet or saturated output (open)

A lead of the clients tester, a model, confirmed on a virtual clock: after five minutes, the message behind one that gets 500 is undelivered.

- **Cause:** a refusal needs evidence that the receiver works and had room. Without another camera's deliveries the failure looks like an outage. At a slow receiver that is never idle, an immediate failure looks like load shedding.
- **Failed attempt:** ignoring concurrent attempts cures the second case, and refuses the backlog of a busy receiver (`bugs/shed-backlog-refused.md`).
- **Not tried:** sending the camera's next message as a probe, which breaks its order whenever an outage ends at that moment. A plain deadline would turn every outage's backlog into refusals.
- **Test:** `TestMessageThatFailsAtOnceDoesNotBlockItsCamera`, an expected failure for both cases.
