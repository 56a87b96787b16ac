# The departure of a waiting train raised dozens of alerts, and hid a person

Found by the clients tester, a model, with drawn trains: 23 to 39 false alerts after a drain during the wait, or after a wait of over 5 minutes. A person who entered
during the departure could get no alert of their own.

**Cause.** The train had become background. No patch covered an object above `max_object_area`, and any object is absorbed after 5 minutes. Each edge that then
moved was a small object.

**Failed attempt, reverted.** A scene has the floor behind an oversized object at rest. The analyzer also saves that floor before it absorbs the object, and restores it once two fifths of the
object's columns change, or one fifth in six separate runs. With the first limit alone, the tester's slowly starting train still raised 10 false alerts. Never absorbing it was rejected: a person with the hidden floor's color would stay invisible in front of it.

The first version took the absorption itself for that change, and so never kept the train in the background. Its test passed; the one for a still person did not.

**Why it was reverted.** The capture tester, a model, showed two kinds of missed person. Passengers or a second train in front of a parked train counted as its
departure: the floor came back, the train was one oversized object again, and 10 of 10 people in front of it raised no alert. After a drain, the successor had the floor
but not the train's appearance, and stored a person who entered in its first 2 s as a part of the train: 3 of 16 were missed. Both follow from turning a train in the
background into foreground, which merges whoever stands before it. The old bug is mostly false alerts, and so the lesser one. A new attempt must carry the appearance
with the floor, and tell a departure from an occlusion.

**Tests.** The bug is open as `train-in-background`. Its expected failures are `TestAbsorbedTrainThatStartsSlowlyRaisesNoAlert`,
`TestOnlyThePersonAlertsAtTheDepartureOfATrainInTheFirstPicture` and three cases of `TestOnlyThePersonAlertsAtTheDepartureOfAWaitingTrain`.
`TestPersonAlertsBeforeAnAbsorbedTrainThatWasCovered` and `TestPersonAlertsBeforeAWaitingTrainJustAfterAMove` fail with the attempt.

**A short stop is enough if the train starts slowly.** Another tester, a model, let a drawn train wait for 6 s and depart at 4 to 8 pixels/s^2: 3 of 4 cameras raised 21 false
alerts each, as on `050efbe`, and none did from 16 pixels/s^2. By reading, `compareAppearance` keeps the train static until two fifths of its columns change, and
`subtractObject` meanwhile leaves each shifted window edge as an object. No fix was tried yet for this trigger.
`TestTrainThatStartsSlowlyAfterAShortStopRaisesNoAlert` is its expected failure, with 13 false alerts at 10 pixels/s.
