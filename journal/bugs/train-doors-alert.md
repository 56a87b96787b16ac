# A waiting train's doors alert

Found by the capture tester, a model: three doors that opened after the stop raised three alerts, with nobody present.

**Cause.** A door is an upright region that differs from the train's stored appearance, as a person [in front of it](waiting-train-hides-person.md) is.

**Not fixed.** Two attempts failed.

- The earlier code stores the appearance 2 s after the stop. It raises the same three alerts when the doors close, and misses a person who arrives in those 2 s.
- A rule on shape discarded an upright region inside a waiting train that has four fifths of its height. The door's test passed, but a person of that height before the train raised no alert.
  A false alert is the lesser fault, so the rule was removed.

**Tests.** `TestDoorOfAWaitingTrainRaisesNoAlert` is the expected failure. `TestPersonWithTheSizeOfADoorAlertsBeforeAWaitingTrain` fails under the rule on shape.

**Later.** Most train rules were [deleted by their scores](../motion-detector.md#scoring-the-rules-on-real-people). The known issues are now `train-hides-person` and `train-raises-alerts`.
