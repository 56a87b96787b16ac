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
