# The loss of held video was not listed after a restore

The deletion simulation found it, in about one of ten runs of seed 1498.

**Symptom.** Control was lost soon after a hold was made, and then the hold's disks. No loss was listed.

**Cause.** Expired video counts as lost only within `Hold.Stored`, which was zero in the restored state. It was set only after the hold's confirmation, and a merge kept the first copy of a hold, even one without it.
Which of the two applied in that run was not determined.

**Fix.** An audit follows each new hold, and sets `Stored` at once if the video is unexpired. A merge unites the `Stored` of both copies.

**Cost.** One more audit of one camera for each hold.

**Test.** `TestStoredPartOfAHoldIsKnownBeforeItsConfirmationAndAfterAMerge`.
