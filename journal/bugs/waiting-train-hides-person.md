# A waiting train hid a person after something had passed in front of it

Found by the capture tester, a model, with drawn scenes over RTSP. After eight passengers or a second train had passed a waiting train, 10 of 10 people who stopped in
front of it raised no alert.

**Cause.** A static object was dropped once two fifths of its columns had changed, even if they were only covered. The train was then one oversized component with
the person in it, and 2 s later its appearance was learned anew, person included.

**Fix.** A large object that loses its appearance is kept until half of it has uncovered the background. It is static again as soon as it has had that appearance for three pictures.

**Failed attempts.** Matching three fifths of the columns alone made a slowly departing train static whenever its windows neared their old positions: 12 false alerts in
one departure. The changed columns must now form at most four runs. Dropping the kept object at a tenth of vacated cells lost it behind a train that resembles the floor in parts.

**Cost.** Up to four kept appearances for a camera, each compared with every picture. The time was not measured.

**A person who stops within 2 s of the train** was learned as a part of it. The analyzer now keeps a large object's appearance from its second picture at rest. When the
object becomes static, a region that differs from that, has two new edges and matches no shift of the train keeps the earlier colors, and so is an object. The alert can be 2 s late.
A door that opens within those 2 s can now alert, as a later one always could.

**A crowd** of more than four counted as the edges of a departing train. It now does so only if [a shift](waiting-train-departure.md) explains half of the changed cells.

**Measured** offline, on 60 drawn trains for each case: three picture sizes, mirrored or not, with various windows, colors and decelerations.

| case | before | after |
| --- | --- | --- |
| found: a person who appears within 2 s of the stop | 34 | 49 |
| found: a person who walks for 1.2 s around the stop | 20 | 49 |
| false alerts at the arrival alone | 31 | 31 |

No run lost a person who had been found. In the first version, slow trains with few windows raised two more false alerts each, until shifts of up to a quarter of the picture were compared.
It also took out a walker who mostly had the floor's color, of whom too little remained for an alert.

**What remains** (`waiting-train-hides-person`), with the failed attempts.

- Someone who stops as the train does is in its first appearance. The alert also waits while a crowd covers two fifths of the train's columns.
- A passing train of one plain color is learned as lighting in front of one in the background, and the reappearing train is learned with the person. Delaying
  only the ghost rule changed nothing. Delaying both rules to 2 s found the person after a passage of 2 s, but not after one of 5 s.
- A person with the color of the floor behind the train is no foreground. Marking such cells between unchanged ones found 56 and 54 people in the table's cases, against 53 and 49
  in the version before it. But it lost people who had been found, in five runs with a creeping or departing train, so it was dropped.
- A person before a train that creeps or starts slowly is a separate component only until two fifths of the train's columns have changed, which can be too short for an alert.
  One beside a passenger can be joined with them, and gets their feet. The capture tester, a model, saw three such scenes in which only the code without `stopped.go` and `creep.go` alerted.
  In 1,200 random drawn scenes (creep, departure or crowd, with a floor darker than the person), only that code found 4 people, only today's 254, and neither 223; false alerts fell from 3,876 to 312.
  Of the 4, one alert also came without the person, two came among 10 or more false alerts, and one person stood beside a passenger. So nothing was undone, and no fix was attempted.

**Tests.** `TestPersonAlertsBeforeAWaitingTrainThatWasCovered`, `TestDepartingTrainIsNotStaticAgain` and `TestBrakingTrainRaisesNoAlert`.
`TestPersonAlertsBeforeATrainThatHasJustStopped`, `TestPersonAlertsWhileACrowdCoversAWaitingTrain` and `TestPersonAlertsBeforeAnAbsorbedTrainThatWasCovered` each have one expected
failure, as do `TestPersonWithTheFloorsColorAlertsBeforeAWaitingTrain` and `TestPersonAlertsBeforeATrainThatStartsSlowly`.

**Later.** Most train rules were [deleted by their scores](../motion-detector.md#scoring-the-rules-on-real-people). The known issues are now `train-hides-person` and `train-raises-alerts`.
