# A crash hid a still person, and accepted a turned-away view

The remainder of [alerts 6](still-person-at-arming.md), found by the alerts tester, a model.

**Cause.** Only the crashed owner had the background and the reference view, so its successor took its own first picture for both.

**Fix.** An owner copies both to the event group's memory every 30 s, as a JPEG of 10 to 15 kB. A lane whose predecessor is dead or has no scene reads
that copy. Patches of resting objects would be smaller, but would miss someone who arrives during the failover.

**Measured.** Six cameras on two nodes, one killed as four people arrived: `050efbe` missed both people of that node. Now each alerts once, and the two
empty cameras do not. Replacing the analyzer through the copy every 12 s leaves the three alerts of `campus` unchanged, and adds none to the drifting `hazard-line`.

**Cost.** For 6,000 cameras, about 90 MB of memory and 3 MB/s at each member. A member of `050efbe` keeps a copy for a minute instead of an hour.

**A restart of all nodes** lost the copies, which were only in memory. Each capture node now also writes its own to one file every 30 s, and uses that if the event group
has none. It costs 3 MB and two fsyncs in 30 s for 200 cameras. Writing them at the members would serve any owner, but puts 3 MB/s on record disks at 6,000 cameras.

**What remains.** Without any earlier picture, a still person is a part of the scene to background subtraction. No fix is possible at a camera's first
start: the pictures of a still person equal those of a statue. A copy is also missing after an hour, and when all record nodes restart and the former owner stays down.

**Failed attempt: older copies.** To judge a retention above an hour, a copy of each clip's first picture was imported into pictures with drawn changes. After dusk or a switch to gray it found the still
person in 0 of 4 cases, and with a new shadow in at most 1 of 2. The shadow or a new object gave a detection in 3 of 4 empty scenes. The retention stays.

**A change of lighting.** A copy counted as another view once a third of its cells differed. If its gradients still correlate with the picture's, each of its levels now
gets the median of the picture's cells at that level, and it replaces the background behind what is then an object and has moved the edges there.
Both clips were given 13 drawn changes each: dusk, tone curves, gray, white balance, shadows and a vignette. A still person is found in 22 of the 26 instead of none.
With one gain instead of the medians it was 16. Without the test of the edges, 10 empty scenes had a detection; now 3 have. Two of those are hard shadows, for which an
analyzer that runs through the change has one too. Six flipped or half-covered views have none. Someone who is in the copy and has left can give a false
detection: 6 scenes then have one. A view that has also moved by 2 pixels fails the correlation.

**Another owner.** After a restart of all nodes, a camera moves because its capture node starts late, and that node has the only copy. A lane without any copy now asks it for
the saved one every 2 s, for up to 5 minutes. A node of `050efbe` refuses the request, which changes nothing. On real processes, with one capture node 30 s late and the light halved at
six of eight cameras, the four still people alerted once each and the four empty cameras did not.

That import first replaced the whole background of a running analyzer, which a tester, a model, showed to be a regression: a train that had arrived during the outage became a new
object and hid walkers for 2 s, and a camera that had moved raised six alerts. The late import now takes only the cells behind objects that can be people, as after a change of lighting
(`TestLateBackgroundWithoutTheTrainHidesNoWalker`). The cost: it finds no still person in front of such a train, or if the camera has moved.

**Failed attempt: waiting an hour for the former owner.** With the copy's retention as the timeout, a still person alerted when the node returned after 6 minutes. But someone who had entered
after the restart, alerted and become background then alerted a second time (`TestReturnOfTheFormerOwnerRepeatsNoAlertOfAnAbsorbedPerson`). The 5 minutes stay, and
`TestStillPersonAlertsWhenTheFormerOwnerReturns` expects the failure beyond them.

**Tests.** `TestStillPersonAlertsAfterRestartOfAllNodes`, `TestSuccessorOfCrashedOwnerInheritsItsScene`, `TestOtherOwnerFindsStillPersonAfterRestartOfAllNodes` and
`TestCopyFindsOnlyAStillPersonAfterAChangeOfLighting`. `TestStillPersonInTheFirstPictureAlerts` and `TestCopyFindsAStillPersonAfterAChangeOfLightingAndDirection` are expected failures.

After that fix, a part of a train that had arrived during the outage still raised one false alert, on five of six such cameras. It has no test.

**Where an object has left.** The history tester, a model, found that a still person is missed where a train or a crate of the saved background has left during the outage. The person and the uncovered floor are one region,
whose outline is that of a departed object, so it becomes background. No copy has ever shown that floor, so there the analyzer knows as little as at a first start, and no fix was tried.
`TestCopyFindsAStillPersonWhereATrainHasLeft` is the expected failure.
