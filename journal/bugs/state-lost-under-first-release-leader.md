# A 62b128f leader loses state that later releases rely on

Two bugs of the upgrade from 62b128f. Their tests, in `internal/role/control/known_bugs_upgrade_test.go`, model the old leader.

## A restore revives a revoked token

The control tester, a model, found it: take a backup, revoke a token under a 62b128f leader, upgrade every machine, lose the control state
and restore the backup. The token works again.

**Cause.** That leader writes no access copies, and its successor cannot know what it deleted. Its demotions, new passwords and revocations of the
bootstrap token had no copy either.

**Fix.** The successor cannot list what is gone, but it can list what is left. It gives every user, token and revocation a copy, dated at its last change, and stores
a baseline with them. A merge then drops each user or token that is older than the baseline and has no copy. The baseline waits until the record nodes have merged, or a
restored state would vouch for its own backup. A view's documents get copies instead, because they may come from a history without a baseline.

**Cost.** One transaction with a copy of each such document. A revocation is safe only once an upgraded leader has led upgraded record nodes.

**Tests.** `TestRestoreKeepsARevocationByALeaderOfTheFirstRelease` and the two after it. On real processes with the 62b128f binary, the revoked token got 401 after the restore, and another 200.

## A camera loses its `Losses` and `ReleasedHolds`

The control developer, a model, found it by reading.

**Cause.** A 62b128f node that leads after an upgraded one rewrites a camera's entry without the fields that it does not know.

**Fix.** While a control node has that release, those two fields, the site history, the changes of `main_url` and the disarms also have an entry under another prefix, which it
ignores. A replica completes from it each camera that lacks `DeclaredRevision`. The entry lists the inline holds too, so a release by the old leader is remembered.

The first version stopped there. On real processes, a gateway that watched the old node got the camera without those fields, and a later watch would have reported it as unchanged. The leader now
stores such cameras again, and a view keeps the fields that it had when the old node updates it. A node that first hears of a camera's change from the old node
lacks them until then. For a site that was a leak, so gateways and the leader now refuse a change of site while a control node has that release, and no history
can be missing (`TestChangeOfSiteIsRefusedWhileAControlNodeHasTheFirstRelease`). A loss cannot be refused, so a gateway can still lack a new one while the old node leads
(`first-release-upgrade`).

**Failed attempt** for that loss: a gateway whose route has that release watched an upgraded control node instead. In the model it had the loss within 2 s. But heartbeats no longer
tested the watch's node: cut off from it, the gateway counted as connected and missed a new camera, as it would a revocation. It was not kept.

**Cost.** A second key in each change of a camera, until the control nodes are upgraded.

**Tests.** `TestLossesAndReleasedHoldsSurviveALeaderOfTheFirstRelease` and `TestViewKeepsTheFieldsThatAControlNodeOfTheFirstReleaseDoesNotSend`.
