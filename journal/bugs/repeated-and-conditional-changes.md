# A change is applied twice, against its precondition, or without becoming visible

History 6 and 8, which the history tester found, and J10 and part of J42, from the audits. All are models.

## How it showed

A DELETE whose reply was lost removed a camera that another client had added again. A DELETE with a stale `If-Match` removed an edited camera in 27 of 80
rounds. A write succeeded while its gateway still showed the old value.

## Cause

Requests were retried as idempotent, which they are only without a write in between. Only the gateway checked the etag. The wait for the view ignored its timeout.

## Fix

A gateway's request has an ID. The leader commits the response with the change, and keeps it for five minutes. A tester of this fix showed the same fault when the
command line tries its next gateway, so the ID now derives from a header that it sends. A removal and a disarm carry the expected
declaration to the leader. A change that the view does not show in time gets 503.

The retry of a PUT that created a webhook returned no secret, or one that the second gateway had generated and nobody stored. The response now comes from the stored
document (`TestRetriedCreationOfAnOutputReturnsTheStoredSecret`). Tokens are not affected: their POST is not retried, and each attempt has another key.

## Cost

One more etcd key for each change, with a copy of the camera or document. A leader of an earlier release ignores the ID and the declaration, so the first two
races remain until the control nodes are upgraded.

## Tests

`internal/role/control/requests_test.go` and `internal/cluster/controlclient/stalled_view_test.go`, which also has the test that a863bc7 lacked.
