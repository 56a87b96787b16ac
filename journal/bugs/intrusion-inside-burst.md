# A model missed an intrusion inside a burst of old frames

Part of J37, from the journal. After a stall of the camera's network, the frames arrive faster than a model answers, and the newest one wins.

**Cause.** The superseded samples were counted and dropped, even by a cluster whose detectors were idle.

**Fix.** The newest frame still goes first. The superseded samples of a burst form a backlog, which a copy of the tracker follows in capture order,
together with the results that the lane has had. An object alerts from there unless one of the lane's alerts had its box in a shared frame.
Unchanged pictures need neither memory nor the model. Known alerts are kept until the lane has analyzed past them, so that a standby's alert during
the stall is not repeated.

Sending the burst in order was rejected: 10 s of it would hold a current intrusion for 5.5 s behind a model of 110 ms. The first way of thinning a full
backlog always removed its oldest sample, and lost the first half of a long burst. It now removes the sample whose neighbors are closest.

The first version discarded the second tracker at the end. Random bursts then gave 290 of 1,000 seeds a wrong count, 10 of them a missed person: each
tracker had seen only a part of a dwell time. The lane now continues with the tracker that has seen every sample. Handing over its alerts by their boxes
still missed people in 4 seeds, where the lane had taken a second person for the first, so each alert follows the object that it was first attributed to.

**Measured.** Ten cameras stalled for 2.5 to 4.5 s at once, with a model of 40 ms. `050efbe` missed 5 of their 10 intrusions. Now each has one alert,
at most 6.3 s after its frame in two runs on a busy host, of which 3 s were the stall.

**Cost.** Up to 32 MiB on a capture node for each method, and one more frame in flight. Under saturation the backlog waits, and is dropped after 30 s.
Its samples still count as `superseded`.

**Tests.** `TestRandomBurstsGiveEachIntrusionOneAlert`, `TestEachIntrusionInsideBurstAlertsOnce`, `TestBurstSendsNewestPictureFirstAndNoUnchangedOne`, `TestBacklogWaitsWhileDetectorIsSaturatedAndExpires`.
