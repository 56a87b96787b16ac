# Two rooms and a witness

**Problem.** With two rooms, each has half of the event group and one has most of the control nodes. Losing the room with one control node stopped
acknowledgements. Losing the other also stopped all recording (0 of 6 cameras). Both quorums need a vote in a third place, where sites have neither disks for
video nor a link for it.

| option | result |
| --- | --- |
| A control node alone in the third place | Control survives, and the event group does not: 2 of 4 members are no majority. |
| An ordinary record node with a small quota there | It is a third domain for nodesets. After a room's loss, every camera's second copy would go to it. |
| A drained record node | It is no candidate for the event group, and a small cluster keeps it in nodesets as the spare. |
| A sixth role that runs only the event store | Video code would ignore it without a change. It needs certificates, callers, views and expiry of its own, and has no vote in revocations and restores, which count record nodes. |
| **A record node with `Capacity.IsWitness`** | Chosen. The others were judged from the code, and not built. |

`placement.Topology` leaves a witness out of `ListNodes`, so subsets, nodesets, admission, space and domain counts never see it. With one room left there is
one writable domain, and the existing rule for that takes any two machines. The event group takes members from the domains in turn, which gives 2, 2 and 1
without a change.

**The trap** is the other direction. A revocation waits for a majority of the record nodes, and a restore merges a majority. Both must count the same nodes, so
the three places that count control snapshots use `ListSnapshotHolders`, which includes witnesses.

A registered record node cannot become a witness before it is decommissioned, because its video would drop out of the accounts. Below cluster version 3 a witness
is refused, since an older leader would drop the field.

A working witness is decommissioned only with `--force`, unless the control quorum survives any domain without its machine. Status named the risk, but only after the removal. Other control nodes are not guarded so:
shrinking a cluster in three racks is an ordinary, released operation.

**Measured,** once each: `up --racks 2 --witness --gateway 2 --simulate 8` on one loaded host, without link delay. Every process of the domain got the signal, and the
domain returned before the next row.

| lost | had the leader | gap of its cameras | gap of the others | acknowledgement, sent at the failure |
| --- | --- | --- | --- | --- |
| Room 0, SIGKILL | no | 1 to 2 s | none | 0.15 s |
| Room 1, SIGSTOP | yes | 3 s | it owned all | 0.08 s |
| Witness, SIGKILL | no | - | none | 0.09 s |
| Room 0, SIGSTOP | yes | 3 to 4 s | none | 0.06 s |
| Room 1, SIGKILL | yes | 2 to 3 s | it owned all | 0.05 s |

Afterwards the witness had 8.9 MB of events and 8 kB of volumes, beside 646 MB on a record node.

**A cut between the rooms** was my wrong guess: I expected it to look like the loss of one. In three network namespaces, with both rooms still reaching the witness, followers
relayed the heartbeats, no node was down, and every epoch went on needing a copy in each room. All 8 cameras spooled for the whole cut, with the leader in a room or on the witness.
Nothing was lost in 25 s, and a cut beyond the spool's quota would have lost every camera. `hasCutBetweenDomains` now gives such writers the allowance of a stalled domain. In a cut of
80 s the worst lag was 3.3 s, sampled each second, and 1.2 s from the fifth second on. Both gateways acknowledged alerts. After a cut of 36 s, its video had a copy in the other room about two
minutes after the heal, since the allowance and repair's idle round take a minute each.

**Not done.** The witness's control node can become the leader, over the slowest link. No run had a delayed link to it.
During a cut between the rooms, a gateway calls the other room's cameras `not_recording`, because it cannot ask their owners.
