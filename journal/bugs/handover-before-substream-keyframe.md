# A planned move paused analysis until the substream's keyframe

J17, inferred in the journal. The predecessor stopped once the successor had the main stream.

**Cause.** `decideHandover` had no condition on the substream.

**Fix.** In a planned move the successor also waits for its substream's first keyframe, unless that session has failed.

**Cost.** A drain takes up to one substream GOP longer for each camera.

**Tests.** `TestPlannedMoveWaitsForSubstreamKeyframe`.

With a substream GOP of 20 s, the frame age stayed at 0.2 s through a drain and a SIGTERM. Before, the new owner had no analyzed frame after either.
