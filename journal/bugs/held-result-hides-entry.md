# A second person took the track of one who had left

Alerts 5, found by the alerts tester, a model. With `inference`, someone left from the zone's edge, and the next person at that position
raised no alert.

**Cause.** There were two. The departure changed no cell near the zone, so the held result repeated the old box. With the model running, a
lost track still accepted any box within 2.5 object sizes, which is half the picture for a near person. That is why the tester's control
failed too.

**Fix.** No result is held while an object with a stay is outside the zones. A reported track that was missing from the previous frame
continues only on its own path.

**Cost.** The model runs on every sample while a reported person stands at a zone's edge. Someone who turns while hidden can alert twice.

**Tests.** `TestModelRunsWhileReportedObjectIsOutsideZones`, `TestNewcomerTakesNoReportOfDepartedObject`. `TestWalkerBehindPillarEntersOnce`
guards the other side.

With the other changes to tracking since 050efbe, the footage benchmark finds 36 of 36 entries with each detector. The model has 17 further alerts in occupied
zones in two runs, against 14 in one run before. `motion` has 18 against 19, and 4 false alerts against 3, within its earlier range.
