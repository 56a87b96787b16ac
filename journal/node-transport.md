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
