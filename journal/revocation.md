# Revoking join tokens and certificates

**Problem.** A leaked join token worked for up to 7 days, and a stolen machine's certificates for 50 years. A check must not depend
on the control nodes, a replacement reuses the node's name, and the certificates already issued are recorded nowhere.

Only the chosen options were built.

| what is revoked | verdict |
| --- | --- |
| Short-lived certificates with renewal | A long control outage would stop recording, and validity would depend on clocks. |
| Serial numbers | Unknown for existing certificates, and a repeated `join` leaves several valid ones for a name. |
| The name | Blocks `join --replace`. |
| Everything issued before a time | Compares two machines' clocks, so a skew lets a certificate or token survive silently. |
| A counter for each name, copied into new certificates | After a restore from an older backup, the counter repeats a value that a certificate already has. |
| **That counter, raised to at least the cluster time** | Chosen. Existing certificates and tokens are generation zero. |

| where it is stored | verdict |
| --- | --- |
| A field of the node | A leader of the previous release drops it when it rewrites the node. Most views lack most nodes. |
| A new key prefix | Needs its own watch, backup and recovery code. |
| **A document, sent to every role** | Chosen. The previous release stores, backs up and recovers it unchanged. |

The price is that `faircam join-token` now asks the control leader for the generation. Joining needed a leader anyway.

Revoking a machine also revokes the join tokens, or one in its shell history would admit it again. Decommissioning does not revoke:
`undrain` is documented to revert it, and each decommission would invalidate the token with which replacements are joining.

Control nodes issue their own certificates for etcd's port, so revocation does not reach raft. A revoked member could become a
leader that every node refuses. The API therefore requires decommissioning first, which also checks the remaining quorum.

Not built: rotation of the root, video and evidence keys. A stolen control machine is therefore not covered.

## Credentials after a restore

**Problem.** A user, token, join token or certificate that was revoked after a backup was valid again until a record node merged its
copies: 0.2 to 0.4 s in the audit, and as long as the operator needs to rejoin a machine when the address changes. It had been left
because the recovery was thought to need the backup's credentials. It does not: `join-token` and `join` use only the control node's keys.

| when credentials return | verdict |
| --- | --- |
| After the first record node | That node may have been down during the revocation. |
| After all | One dead machine, or the rack that took the control machines, would always need the override. |
| **After a majority of the backup's record nodes** | Chosen. A revocation is missed only if that majority missed it. A wiped or new node does not count. |

| override | verdict |
| --- | --- |
| A token that `restore` prints | A second kind of admin token in the gateways, and a secret in the terminal, for a rare case. |
| **`accept-credentials` on a control machine** | Chosen. It has the cluster's key anyway, like `recover-quorum`. |

The suspension starts with the state's first transaction, from a file that `restore` writes. Starting it with the upload of the backup
would leave seconds in which a revoked gateway certificate could store a user. Earlier certificates of record nodes may only watch and
merge; their view has no secret. Only control enforces this, because record nodes that refused the surviving capture nodes would stop
recording. So a revoked certificate can still call a node that was installed after the restore, until the revocation returns.
A surviving gateway with its old certificate keeps serving from its own, newer view.

## A confirmed revocation that no record node has

**Problem.** The API confirmed a revocation after etcd's commit. Record nodes got it some milliseconds later, or never if they were
down or cut off. Losing all control machines then brought the credential back, although its admin had been told otherwise.

| option | verdict |
| --- | --- |
| Refuse a revocation while record nodes are down | A stolen token would stay valid during an outage. |
| Wait for every record node | One dead machine or slow disk would fail each revocation. |
| 202 with a field | Existing clients take it for success. |
| **Apply it, wait for half of the record nodes, and otherwise answer 503 that says it is in effect** | Chosen. Half intersects the majority that a restore waits for. |

The gateway polls the leader, which reads the revisions in the heartbeats, so a reply takes up to one heartbeat interval of 1 s. Holds
use a direct report instead. That call blocks a node's follower while a restore refuses its certificate, so it was not made more frequent.
Creating a user or token and signing out do not wait. The intersection assumes the backup's record nodes: a majority of those can be
less than half of a cluster that has grown since.

## Upgrade check

One scripted run on loopback: five machines installed by dfb58a1, three of them with control, and one camera.

| step | result |
| --- | --- |
| Upgrade one control and gateway machine; revoke a running record machine under the old leader | Stored. The machine stays up, with 4 of its 6 incoming connections. |
| Upgrade the others, except the revoked one | It is down, with no incoming connection. The old token is refused. |
| Stop all control nodes for over 2 minutes, and restart a record node | Recording continues, and still nothing is connected to the revoked node. |
| Join the revoked machine again; decommission, revoke and replace a running control machine | All nodes are up. |

The only gap after the start was 480 ms, at the restart of the only capture node. Alert counts by state agreed on an old and a new
gateway at every step.
