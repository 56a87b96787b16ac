# Sessions, links and the audit log

## Problem

Operators must be able to sign in and watch video with every control node down, on any gateway, and a revoked
credential must stop working everywhere.

| option for sessions | sign-in without control | revocable | cost |
| --- | --- | --- | --- |
| a control document for each session | no | yes | one write for each sign-in |
| each gateway's memory | yes | on that gateway | a gateway failure signs everybody out |
| a signed cookie that carries the role | yes | no | none |
| **a signed cookie that names the credential** | yes | yes | one cached lookup for each request |

The last is used, for playback links too. The cookie names a token or a user's current password, and each request
resolves that name in the gateway's view. Deleting the token or changing the password thus ends all that was derived
from it. Only sign-out writes, a revocation that is pruned after a day. These options were compared by reasoning only.

## Details that were easy to get wrong

- An empty site list means all sites. Intersecting a token's sites with its user's, or dropping a blank site name, can
  produce that list. Both are refused.
- Keeping an omitted camera password while the URL's host changes would send the password to any host an admin names.
- A limit on failed sign-ins for a user name alone lets anybody lock out the operator on duty. The limit is by address.
- The first admin token was not revocable at first, because its hash is in the credentials file and not in the control
  state. Its revocation is now a document keyed by that hash, so a new hash in the file restores access.

## Audit

Logging is in the route wrapper, so a new route that changes something is logged without any code of its own. Refusing
requests that cannot be logged was rejected: a storage fault would then also stop drains and camera changes, which are
how operators respond to one. A player makes a request or two a second, so identical views are logged once in 5 minutes.
