# A gateway with an old output definition discarded the new one's backlog

Connectors 2, found by the connectors tester, a model.

- **Symptom:** 0 of 4 alerts of an added site were delivered after the delivering gateway had been cut off from control.
- **Cause:** the newest cursor won, although it had passed events under the old filter.
- **Fix:** a change stores the current cursor and a new `SpecVersion`. A cursor that names an earlier version is ignored. One without a version is from
  an older build and is accepted, so the loss remains possible until all gateways are upgraded.
- **Cost:** a change can repeat the deliveries since the last progress that the changing gateway knew.
- **Test:** `TestCursorOfEarlierSpecIsIgnored`.
