# Nodes of the first release undo confirmed changes

Input 4, 5 and 6. The input tester, a model, found them.

## How it showed

An old leader reverted a longer retention and deleted video, dropped schedules and `max_object_area`, and ignored a hold's release. An old gateway that had
been down for 8 s lost audit entries.

## Cause

Only epoch pages and segment headers waited for every node. The event group waited only for running ones.

## Fix

`retention set` gets 409 while a control node has that release. So do new values of the two fields while a control, capture or gateway node has it; the
gateway checks those, since the leader may be the old node. Holds stay in their camera's entry meanwhile. The event group waits for nodes that are down.

## Cost

A dead node of the first release must be decommissioned before those changes. Its leader still drops a camera's list of losses and of released holds when it
rewrites that camera.

## Tests

`TestRetentionIsNotSetWhileAControlNodeWouldRevertIt`, `TestFieldsThatTheFirstReleaseDropsWaitForTheUpgrade`,
`TestHoldIsInItsCameraEntryWhileAControlNodeIgnoresOtherEntries` and `TestEventGroupWaitsForAnOutdatedNodeThatIsDown`.
Three of the tester's scripts required the refused changes to succeed. Copies that repeat them after the upgrade pass.
