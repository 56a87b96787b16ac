# A 62b128f leader loses state that later releases rely on

Two open bugs of the upgrade from 62b128f. No fix was tried. Their tests, in `internal/role/control/known_bugs_upgrade_test.go`, are expected to fail.
They model the old leader and do not run its binary.

## A restore revives a revoked token

The control tester, a model, found it (its find 6): take a backup, revoke a token under a 62b128f leader, upgrade every machine, lose the control state
and restore the backup. The token works again.

That leader writes no access copy of the deletion, and its successor cannot know that the token existed, so record nodes have nothing to merge.
A new backup after the upgrade avoids it. `TestRestoreKeepsARevocationByALeaderOfTheFirstRelease` shows it, and passes with a leader that writes copies.

## A camera loses its `Losses` and `ReleasedHolds`

The control fixer, a model, found it by reading, while fixing input 5 and 6. Both fields are in the camera's etcd entry. A 62b128f node that leads after
an upgraded one decodes the entry without them, and drops them with its next change of the camera. Listed losses disappear, and an older copy of the state
can revive a released hold. Separate entries, as holds have, would survive that leader. `TestLossesAndReleasedHoldsSurviveALeaderOfTheFirstRelease` shows it.
