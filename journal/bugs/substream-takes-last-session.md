# The substream kept the last session beside another client

**Found by** the tester of the late fixes, a model. Cameras allowed two sessions, rebooted, and another client took one. 7 of 16 were unrecorded 40 s later, and 6 of 16 at `8b1c911`.

**Cause.** The owner yields its substream to a refused main stream only if the camera has never served both.

**Failed attempt.** `0b53b76` yielded in every case, and recorded all 16. A camera that refuses its main stream for another reason gives the same answers, and there the yields missed 7 of 60 people. `155ee25` undid that.

**Test.** `TestOwnerYieldsToItsMainStreamAfterAnotherClientHasTakenASession` is the expected failure. It passes its assertion if the owner always yields.
