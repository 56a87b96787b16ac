# Long epoch histories

## Problem

A camera's entry in etcd held all its epochs. Each change of owner encoded, replicated, decoded and sent them four times,
and the leader held two decoded copies. With 300 epochs for each of 6,000 cameras it took 3 GiB, and a failover took 2.5
times as long.

## Options

1. **Only slow the growth.** The planner's backoff does that for a flapping node. A long retention or a hold still
   accumulates epochs.
2. **Read old epochs on demand.** Memory would be flat, but pruning, repair, timelines and the recovery from views all
   read whole cameras, and a gateway would need control to play old video. Not built.
3. **Pages in etcd and deltas in watches (chosen).** Epochs below the latest multiple of 32 are in entries of their own,
   which change only when one of their epochs does. A watch omits the leading epochs that it has already sent. The type
   that every role reads is unchanged.

Pages are written only once every control node can read them, and the previous release refuses such an entry.

## Results

`go test ./internal/role/control -run '^$' -bench ControlPlane -benchtime 1x`: three control processes and the real clients of
160 machines in one process, on a host with other load. One run each, so only large differences count. A failover
includes the 1 s until a node is dead, and lasts until every camera's new epoch is open and the old one sealed.

| 6,000 cameras | leader's RSS | failover | with the leader | opening every epoch | restart of all control nodes |
| --- | --- | --- | --- | --- | --- |
| 300 epochs each, before | 3,012 MiB | 2.5 s | 4.4 s | 10.3 s | 9.6 s |
| with pages and deltas | 2,560, 2,638 MiB | 1.5, 1.8 s | 6.3, 3.2 s | 4.1, 3.6 s | 21, 17 s |
| and the leader sharing its replica's cameras | 1,875 MiB | 1.7 s | 3.9 s | 2.8 s | 9.4 s |
| 1 epoch each | 176 MiB | 1.05 s | 2.5 s | 1.0 s | 0.9 s |

What still grows: each control node holds about 280 bytes an epoch, and Go's collector doubles that; a new owner is sent
the whole camera once, and the replies to its two calls have it too; and after an election the record nodes' snapshots
take one core for 4 s. Only option 2 would remove those.

The first version indexed a camera again for each of its pages, which doubled the time to restart every control node.

## Halving it

Ordering the fields of `Epoch` takes it from 128 to 96 bytes, and a heap with more than 256 MiB to scan is now collected when its
garbage is a quarter of that. The keys of the stored format are the same. Together, on 10 cores of its own, the leader took 869 MiB
instead of 1,812, and 0.093 idle cores instead of 0.086. Neither was measured by itself. An earlier run at the lowest priority on a busy
host failed while loading the histories, with a cancelled call that was not traced. Equal nodesets could share their 64 bytes; not built.
