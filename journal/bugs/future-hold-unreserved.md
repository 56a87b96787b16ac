# A hold of future video could exceed the disks

The storage tester, a model, had this as a lead from reading.

**Symptom.** A hold on a removed camera reserves nothing. Adding the camera again, or raising its bitrate, was accepted although the hold then needed more space than the cluster had.

**Cause.** Only the creation of a hold checked its space.

**Fix.** Admission of a camera applies the same check to what its holds gain from now on.

**Cost.** Such a change is refused until the hold is released or machines are added.

**Test.** `TestCameraIsAdmittedAgainOnlyIfItsFutureHoldsFit`.
