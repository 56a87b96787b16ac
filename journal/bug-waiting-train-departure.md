# The departure of a waiting train raised dozens of alerts, and hid a person

Found by the clients tester, a model, with drawn trains: 23 to 39 false alerts after a drain during the wait, or after a wait of over 5 minutes. A person who entered
during the departure could get no alert of their own.

**Cause.** The train had become background. No patch covered an object above `max_object_area`, and any object is absorbed after 5 minutes. Each edge that then
moved was a small object.

**Fix.** A scene has the floor behind an oversized object at rest. The analyzer also saves that floor before it absorbs the object, and restores it once two fifths of the
object's columns change, or one fifth in six separate runs. With the first limit alone, the tester's slowly starting train still raised 10 false alerts. Never absorbing it was rejected: a person with the hidden floor's color would stay invisible in front of it.

The first version took the absorption itself for that change, and so never kept the train in the background. Its test passed; the one for a still person did not.

**Cost.** 345 kB for a camera while such an object is background.

**What remains** (`train-in-background`). A first picture has no floor, and the event group's copy has no saved one. A patch is omitted if a still person touches the
train, since the successor would find both as one oversized object and miss the person.

**Tests.** `TestAbsorbedTrainThatStartsSlowlyRaisesNoAlert`, `TestOnlyThePersonAlertsAtTheDepartureOfAWaitingTrain`, `TestSuccessorFindsAStillPersonInFrontOfAnAbsorbedTrain`; the expected failure
`TestOnlyThePersonAlertsAtTheDepartureOfATrainInTheFirstPicture`.
