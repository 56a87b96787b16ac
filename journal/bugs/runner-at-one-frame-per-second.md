# `motion` never confirmed a runner at 1 frame/s

A lead of the alerts tester, a model. Each sighting began a new track, so none reached the dwell time.

**Cause.** A new track got its wide search radius only within 300 ms.

**Fix.** It gets that radius in the next frame, whenever that is.

**Cost.** At a low rate, two unrelated flickers can form a track.

**Tests.** `TestRunnerEntersAtTheLowestSamplingRate`.
