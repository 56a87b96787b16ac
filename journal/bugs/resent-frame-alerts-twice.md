# A frame that was resent after a detector timeout raised a second alert

**Found by** the lead developer, a model, in two of three runs of `reconnect-storm.yaml`. One intrusion had two unlinked alerts with the same capture time, the second 20 s late.
`GET /alerts` never returned the second, because by then it was past that scenario's retention of 15 s.

**Cause.** After a timeout the lane sends its newest frame again, and also uses the abandoned request's late result. If no other frame had arrived, a tracker saw one capture time twice.
`FindContinuation` takes a stay that begins in the latest frame for a new one, so the alert lost its object. During a burst, the backlog then found an object without an alert, and raised one when
the detectors had spare capacity. Without a burst the alert's stay was no longer extended, which a standby or a next owner needs.

**Fix.** A tracker sees each capture time once: the lane neither tracks nor defers the frame that it has just tracked, and a result replaces the backlog's sample of the same frame.

**Cost.** None. The resend's result is ignored.

**Tests.** `TestFrameThatIsAnalyzedTwiceKeepsItsAlertsObject` and `TestRandomTimeoutsInBurstsGiveEachIntrusionOneAlert` fail without the fix, the second at seed 51. It passes 3,000 seeds with it.
The saved run has the symptom that these tests show, but no record of the timeout itself.
