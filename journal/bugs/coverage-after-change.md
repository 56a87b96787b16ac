# The status counted cameras after their confirmed removal

Found by `TestAttachedRun` in a full CI run: the status counted 24 cameras just after all were removed.

**Cause.** The coverage was reused for a fixed time, whatever the view had done since. The periodic pass that raises `cameras_not_recording` now fills that
cache without any client, so a read just after a change could get the earlier result.

**Fix.** It is reused only at the same revision of the view.

**Test.** `TestCoverageShowsAConfirmedRemovalAtOnce`. `TestAttachedRun` is unchanged.

**Cost.** While the view keeps changing, each request can take its own pass over the cameras. That was not measured.
