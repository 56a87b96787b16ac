# A converged machine in one process

**Problem.** On a machine with capture, record and detect nodes, each sampled frame and each copy crossed TCP and TLS to another process and woke it, usually on
another machine too. One process avoids that, but a slow disk's queue then shares a heap with analysis, and the nodes crash together. So both were built.

## Design

- `faircam node --with FILE` runs further nodes, each with its own configuration, credentials, ports, data directory and heartbeats. Control cannot tell the
  difference, so nothing waits for the cluster version.
- `rpc.LocalServers` connects framed protocols through channels, below their users. The writer, the replica and the detection dispatcher are unchanged, and so are role
  checks, revocations and injected partitions. A segment's ciphertext passes by reference. Direct calls for each user were the alternative: they also save the CBOR
  of the headers, at most 3%, and need a second path through every timeout and hedge. gRPC calls still use loopback.
- The first member of a nodeset is the record node on the writer's machine, if one copy of that writer's cameras takes at most three quarters of its share.
- A detect node in the process gets the frames until another is expected to answer 5 ms sooner.
- `--detect-nice` applies to the model's companions, and to the threads of calibrated work that stands in for them.
- The capture node stops first, because its handover needs the others.

## Results

CPU without calibrated work, four machines of 40 cameras, in µs per camera-second. The three builds ran at the same time on the same CPUs.

| | round 1 | round 2 | RSS, MB |
| --- | --- | --- | --- |
| Three processes | 4,872 | 5,571 | 994 |
| One process | 4,188 | 4,853 | 585 |
| With the local first copy and local detection | 3,680 | 4,547 | 587 |

`converged.yaml` with and without `shared_process`, reduced to five machines and 120 cameras, each on eight CPUs of its own, one run each. P1 to P5 and every target held in both.

| worst, in ms | one process | three |
| --- | --- | --- |
| Reconnect storm: alert, lag, frame age | 344, 1,383, 484 | 389, 1,476, 611 |
| Slow disk | 280, 1,424, 388 | 261, 1,371, 405 |
| Slow and hung detectors | 210, 1,379, 371 | 214, 1,349, 398 |
| All together | 213, 1,641, 396 | 278, 1,579, 397 |
| RSS growth under the slow disk, MiB | 24 | 25 |

One process is as good under the faults, since every queue was already bounded, so it is the default. With calibrated work both used the same CPU: the process then stays
on all cores, and that work is two thirds of the total. `--separate-processes` remains, for operators who want to restart one node, or to keep the data key out of the
process that talks to a model server. A panic in one node now costs a machine's failover instead of a node's.

## What failed

- **Local whenever the disk's share allowed it, camera by camera.** Second copies had filled a small disk before its own cameras came, and it ended 42% above its share.
  The rule now looks at the writer's whole load.
- **The old weights for the second copy.** With half of the copies fixed, 4 of 148 nodes in three racks were over 10% off. The second copy now weighs a node's total load more.
  Repairing a node there takes 10.1 hours instead of 8.3; the limit is 12.
- **Ending the process when any node exits.** A machine whose capture and record nodes had been replaced could no longer run its detect node. A revoked node now exits alone.
- **`with` as a key of `capture.yaml`.** A supervisor that runs `faircam node --config` for each role, as was documented, then ran the record node twice. `faircam start` now passes the flag.
- **Stopping a local cluster with one signal for each process.** One machine's record node would stop while another's capture node still flushed. `SIGUSR1` stops only the
  capture node, and the launcher sends that first.
