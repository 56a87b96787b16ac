# Traffic between nodes

## Problem

Nodes exchange a few dozen kinds of small calls and two kinds of bulk traffic, all under mutual TLS.
Recording, analysis and heartbeats must not queue behind each other.

## Options

| option | for | against |
| --- | --- | --- |
| gRPC with protobuf everywhere | Standard | Each shared type exists twice, with conversions; generated code; HTTP/2 windows are a FIFO behind the scheduler |
| An own RPC layer everywhere | One mechanism | Cancellation, deadlines, keepalives and backoff are plumbing that gRPC already has |
| gRPC carrying CBOR structs for calls, and length-prefixed frames for bulk traffic (chosen) | Go types are the schema; hot paths get a connection of their own | Field names are on the wire, so renaming one is a format change |

ALPN selects the protocol, so a node has one port. The measured comparison for segments is in
`segment-transport.md`.

## Details that were not obvious

- `tls.Conn.Close` writes an alert, which blocks for 5 s on a peer that does not read. Closing the
  socket directly is safe because both protocols are length-prefixed.
- `crypto/tls` writes one 16 KiB record per system call. The socket under it collects 256 KiB.
- Certificates are valid from 1970, because a machine whose clock is wrong must still connect to
  learn the cluster's time.
- The partition fault delays bytes instead of dropping them, as TCP does. It cannot block a TLS
  handshake, because the peer is known only afterwards. Real partitions are tested on separate machines.

## Recovery after a partition

The audit saw a gateway return 503 up to 3.5 s after its partition had healed. TCP retransmits 0.2, 0.6, 1.4, 3.0 and
6.2 s into a partition and gives up at 10 s, so a connection stayed silent for up to 3.8 s after the heal and then failed
its calls. Meanwhile a read gave a node that was already silent only 250 ms. The injected partition cannot show this,
because it releases its bytes at once.

| option | result |
| --- | --- |
| `TCP_RTO_MAX_MS` of 1 s | Chosen. It covers every node connection (etcd's came later, below), but needs Linux 6.15. |
| Resend a query once when its connection fails, and wait at least 1.5 s for a required answer | Chosen too. |
| A user timeout of 2 s | Portable, and it bounds the interval. Tried later for `slow-heal-on-old-kernels`, and not kept: a connection whose peer had stopped reading was closed after 2.3 s instead of 10.3 s, so a short pause or disk stall would fail its writes. |
| Always wait 5 s for a required answer | Portable, but every read during a real outage would take 5 s. Not built. |

The audit with `-faults 'partition.*/gateway' -seed 21 -cameras 6`, 11 faults, with a log line added; the three changes
were not measured separately:

| | faults after which a new read failed | last failure after a heal |
| --- | --- | --- |
| 717eac7 | 5 | 2.83 s |
| now | 1 | 0.55 s |

Both runs pass, as did one more of 717eac7, because the audit excuses about 3 s after each fault. The part that had
failed, seed 4714, passed its one run after the fix.

## The kernel's send queue

A loopback shaped to 100 Mbit/s, 60 frames of 500 KB, three alternating runs. Throughput was equal.

| `TCP_NOTSENT_LOWAT` | most unsent KiB | median ms from a write's return to its receipt |
| --- | --- | --- |
| none | 3494, 3378, 3556 | 240, 180, 241 |
| 512 KiB (chosen) | 567, 538, 563 | 58, 51, 58 |

A segment passes that queue twice, because its watermark is published on the same connection.

## etcd's connections after a partition

The audit's H1 and H2 came from etcd's peer connections, which had TCP's default backoff. etcd offers no hook for a socket option.

| option | result |
| --- | --- |
| Set `TCP_RTO_MAX_MS` once, on the listener and the connections that exist | Wrong guess. The listener is an MPTCP socket, which refuses the option, so later connections would lack it. |
| Set it once a second on the process's connections with the peer port (chosen) | A restarted peer's connections get it too. |

With the option set, 8 of 8 partitions of 7 or 27 s ended with current views within 0.9 s, and a kill 3.6 s later caused no election in 3 of 3. Before, 3 of 6 and 6 of 6 failed.
Dialed connections keep the default, because etcd sends Raft messages on them only without a stream. A lagging replica still does not end its watches.
