# With holds at their allowance, a failed machine caused evictions

- **Found by** the operator tester, a model: six cameras of 0.7 Mbit/s, four disks of 40 MB, a retention of 60 s, holds until refusal, and one record machine killed.
- **Causes.** A hold keeps whole segments from the preceding keyframe, but reserved only its interval: 42.0 MB were stored for 38.7 MB. For holds of a few seconds the error is of the
  order of the estimate, at any scale. The excess was then subtracted from the space that repair leaves to recording.
- **Fix.** Each held interval reserves 7 s more (3 s in the runs below), and an excess no longer lowers recording's reservation. The holds that are now admitted store 39.7 MB.
- **Cost.** Slightly fewer holds fit. A GOP above 4 s is still underestimated, because control does not know it.
- **Padding,** which admission now counts (`bugs/rack-down-at-limit.md`). With both fixes the script still lost 7.0 s of video in 108 s; before, it lost 3.2 s in 48 s. The disks stayed full after repair had ended and its
  unheld copies had expired, with about 72 MB for 63 MB of declared video. Preallocation and whole volumes explain about half of that. The rest is probably the padding of commits that have one
  small segment each, which was not measured separately. It exceeds the 3% that holds leave of admission's margin.
- **Rejected.** Admitting holds by the measured usage: third copies after a restart would then refuse evidence, as they once raised `overcommitted`. Leaving held video with one copy.
- **Tests.** `TestShortHoldsReserveTheVideoFromTheirKeyframes`, `TestHeldVideoAboveItsEstimateDoesNotReduceTheSpaceReservedForRecording`, and
  `TestAdmittedHoldsFitBesidePaddedVideoWithoutOneMachine`.
