# A control replica stays stale after a partition on kernels before 6.15

J9, inferred from the audits by a model. It is fixed for Raft, and open for other node connections.

## How it showed

A follower of three was cut off. The table has the seconds from the heal until `faircam backup` on it, which needs its replica to be current, returned.
Each is one run. The kernel was recent; an invalid option number in place of `TCP_RTO_MAX_MS` stood in for an earlier one. The command gives up after 10 s.

| partition, s | 2.3 | 3.5 | 7 | 7.5 | 14 | 27 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.9 | 3.1 | 6.1 | 5.7 | 10.1 | 10.1 |
| after | 0.7 | 0.8 | 1.0 | 2.6 | 0.2 | 0.5 |
| 050efbe with the option | 0.7 | 0.1 | 0.7 | 0.7 | 1.2 | 0.9 |

## Cause

TCP doubles its retransmission interval, and only that option bounded it.

## Fix

Raft's senders give up a connection after 2 s. Its receivers send a keepalive each second, get a reset once the network works, and dial again. This replaces the option
on every kernel. Other node connections keep it: the same timeout would close those to congested and paused nodes. Without it they can be silent for 3.8 s,
which probably explains the 2.6 s.

## Cost

Raft's streams reconnect after an outage of 2 s.

## Tests

`TestPeerConnectionsHaveABoundedRetransmissionInterval`, which no longer skips. `TestRetransmissionIntervalIsBoundedOnEarlierKernels` is expected to fail.
