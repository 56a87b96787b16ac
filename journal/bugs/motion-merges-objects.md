# `motion` merged a person with the object behind them

Part of J37, and the remainder of [alerts 1](static-object-hides-person.md), found by the alerts tester, a model.

**Cause.** A component is whatever differs from the background, so a person wholly in front of a train, or first seen on top of an object, adds none.

**Fix.** A static object stays static under something that has a luma which it lacks and that continues beyond it. Inside a component above
`max_object_area`, an upright region is an object if it rests between two fixed edges while the train moves on both sides. A slow door has no fixed
edges, and a window that its neighbor replaces in each picture has no motion beside it.

**Cost.** A fixed reflection in a passing train can alert. No footage of a real train was available to measure that.

**What remains.** A person who walks in front of a moving train is one moving region among the doors. A person with the object's color changes no cell of it.

People who enter touching each other are one component (`TestPeopleWhoEnterTogetherAlertEach`), and share its alert.

**Failed attempt.** For each 16 columns of a train, its displacement since the previous picture was estimated, and an upright region that it did not explain became an
object. That found a drawn walker at five speeds, with and without perspective. But windows that show the background gave 2 to 5 false alerts in 6 s for each train,
and a person who stood still alerted more than once. Without footage of real trains to tune it on, it would probably alert at every train, so it was dropped.

**Tests.** `TestPersonWhollyInFrontOfMovingTrainAlerts` (ten speeds, each mirrored), `TestPersonWhoFirstAppearsOnTopOfSimilarObjectAlerts`,
`TestShadowAcrossStaticObjectRaisesNoSecondAlert`; the expected failure `TestPersonWhoWalksInFrontOfMovingTrainAlerts`.
