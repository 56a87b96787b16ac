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

## Failed attempts for the other connections

A socket filter dropped every packet of one loopback connection with the product's user timeout. The table has the seconds from the heal until a pending byte arrived, in one run on a recent kernel.

| partition, s | 1.7 | 2.3 | 3.5 | 5 | 7 |
| --- | --- | --- | --- | --- | --- |
| no option | 1.6 | 1.1 | 3.1 | 1.6 | closed |
| `TCP_RTO_MAX_MS` | 1.0 | 0.4 | 0.2 | 0.8 | 0.8 |
| `TCP_THIN_LINEAR_TIMEOUTS` | 1.6 | 1.0 | 3.1 | 1.6 | closed |
| moving user timeout | 0.7 | 0.1 | 0.4 | 0.4 | 0.7 |
| the same, with its poller stalled for 1.2 s | closed | closed | closed | closed | closed |

The kernel shortens a retransmission timer to the rest of `TCP_USER_TIMEOUT`, so a poller that keeps that timeout 1 s ahead bounds the interval. It was not adopted: it polls every socket four
times a second, a stall of the process closes the connection, and it depends on kernel details that could not be tested on the kernels that would run it.

## Cost

Raft's streams reconnect after an outage of 2 s.

## Tests

`TestPeerConnectionsHaveABoundedRetransmissionInterval`, which no longer skips. `TestRetransmissionIntervalIsBoundedOnEarlierKernels` is expected to fail.
