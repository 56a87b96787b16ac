# A waiting train hid a person after something had passed in front of it

Found by the capture tester, a model, with drawn scenes over RTSP. After eight passengers or a second train had passed a waiting train, 10 of 10 people who stopped in
front of it raised no alert.

**Cause.** A static object was dropped once two fifths of its columns had changed, even if they were only covered. The train was then one oversized component with
the person in it, and 2 s later its appearance was learned anew, person included.

**Fix.** A large object that loses its appearance is kept until half of it has uncovered the background. It is static again as soon as it has had that appearance for three pictures.

**Failed attempts.** Matching three fifths of the columns alone made a slowly departing train static whenever its windows neared their old positions: 12 false alerts in
one departure. The changed columns must now form at most four runs. Dropping the kept object at a tenth of vacated cells lost it behind a train that resembles the floor in parts.

**Cost.** Up to four kept appearances for a camera, each compared with every picture. The time was not measured.

**What remains** (`waiting-train-hides-person`), not attempted. A train's first appearance includes whoever stops in front of it within 2 s. A passing train of one plain
color is absorbed as a ghost of one in the background, and so is the reappearing train, with the person. While more than four separate people, or two fifths of the columns, cover a train that has lost its appearance, the alert waits.

**Tests.** `TestPersonAlertsBeforeAWaitingTrainThatWasCovered` and `TestDepartingTrainIsNotStaticAgain`. The expected failures are `TestPersonAlertsBeforeATrainThatHasJustStopped`
and one case of `TestPersonAlertsBeforeAnAbsorbedTrainThatWasCovered`.
