# A waiting train's doors alert

Found by the capture tester, a model: three doors that opened after the stop raised three alerts, with nobody present.

**Cause.** A door is an upright region that differs from the train's stored appearance, as a person [in front of it](bug-waiting-train-hides-person.md) is.

**Not fixed.** The one alternative that ran is the earlier code, which stores the appearance 2 s after the stop. It raises the same three alerts when the doors close, and misses a
person who arrives in those 2 s. No rule on shape was tried, since it would also discard a person of that shape.

**Test.** `TestDoorOfAWaitingTrainRaisesNoAlert` is the expected failure.
