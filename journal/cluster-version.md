# One cluster version

**Problem.** Each new field had its own gate: a scan of the nodes in a view for a role below some format, a second etcd entry for the
fields that an old leader would drop, a summary hold, a fallback in the watch. About 550 lines existed only for running beside 62b128f
or 050efbe. The gates also disagreed by construction: a capture node's view lacks most nodes, so its scan could not see an old one,
and nothing stopped an old node from joining after the formats had been raised.

**Options.**

| option | why not |
| --- | --- |
| Each role scans the nodes of its view | Views are partial, and the answer can go back to "no". |
| A version for each feature | The nodes of one release have all features at once. It multiplies the mixed states to test. |
| An admin's command raises the version | It leaves a window for a downgrade, but a forgotten command makes every new feature fail with 409. |
| **The leader raises one stored number** | Chosen. Pebble's format major version is the model. |

**What makes it hold.**

- The decision and the refusal of older registrations share the monitor's mutex. Otherwise an old node could register between the
  check and the commit.
- A node that is down counts, and so does a raft member that has not registered, because it could win an election.
- A heartbeat cannot keep an old *control* node from leading. The header's first byte is therefore the cluster version, which bb87e2b
  already refuses with "upgrade this node" before it applies the transaction's other changes or leads.
- An old node that gets an ordinary refusal starts from its persisted view after 3 s. The only code on which bb87e2b exits with the
  leader's message is that of a duplicate name, so the refusal has that code.
- A restored state starts at zero. It takes the highest version of the backup, the views and the record nodes' copies, and raises
  nothing by itself while it may lack nodes. A view keeps the highest version that it has seen.
- The status has no warning for an unfinished upgrade: gateways of bb87e2b would count an unknown warning as unhealthy, and the
  procedure says to continue only when healthy. The command line derives the nodes from `format_version`.

**Checksums.** A lane reported a CRC of its `fmt`-formatted settings, so one new field would have changed it for every camera. It now
reports the camera's `DeclaredRevision`. The cost: any missed change by an admin, a new name too, marks the lane of a cut-off owner.
