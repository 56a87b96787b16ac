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
`subtractObject` meanwhile leaves each shifted window edge as an object.

**Partial fix.** If more than four runs of a static train's columns change, the analyzer looks for a horizontal shift that halves the changed cells, and drops each component that the shift
explains to nine tenths. The train stays static. Dropping it at five runs was rejected, since five passengers would then merge everyone with it. The first version forgot the dropped
edges, and a barely visible person then counted as the trim of a train at rest; they still count as motion.

**Measured.** On real processes, those three cameras raise one false alert each instead of 21. In 60 drawn departures offline, the false alerts fell from 606 to 242, and a person who
appeared meanwhile was found in 48 instead of 37. For trains that creep and stop again, the figures are 413 to 126, and 50 instead of 42.

**Cost.** A search of 52 shifts at 640x360, on a seventh of the train's cells, in each picture with that many runs. The time was not measured.

**What remains.** No shift explains a window that enters at the frame's edge, and a person can enter there too. A train with few windows has too few runs, and one in perspective has no single shift.
`TestOnlyThePersonAlertsBeforeATrainThatHasCrept` shows the fix, and `TestTrainThatStartsSlowlyAfterAShortStopRaisesNoAlert` is still an expected failure.

**Later.** Most train rules were [deleted by their scores](../motion-detector.md#scoring-the-rules-on-real-people). The known issues are now `train-hides-person` and `train-raises-alerts`.
