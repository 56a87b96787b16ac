# The memory of a capture node that cannot send

A node with 52 cameras that could not send for 15 s grew by 371 MiB. Each camera had a credit of 8 s and a writer's
window of 2 MiB, and nothing bounded their sum: 888 MB on a dedicated node.

| option | why not, or result |
| --- | --- |
| Smaller credits | A reconnect storm needs them: segments wait for their session's setup before they can be spooled. |
| A fixed limit on the bytes in flight | 222 cameras on disks that take 400 ms per fsync have about 100 MB in flight. A limit of 48 MiB would cap the throughput below the ingest. |
| 48 MiB plus 2 s of the acknowledgement rate | `cannot-send.yaml` grew by 100 MiB while one node of 52 cameras was cut off, and by 127 MiB with all three cut off. Over the whole run it was 283 MiB: that rate is highest while a spool drains. The machine was overloaded in that run. |
| The larger of 48 MiB and 2 s of the lesser of the ingest and acknowledgement rates | 114 MiB while one node was cut off, 132 MiB with all three cut off, and 183 MiB over the whole run, with no frame lost. One run on a shared machine. The last two miss the target of 128 MiB. |
| **The larger of 32 MiB and that rate times twice the mean latency, up to 4 s** | 57, 69 and 118 MiB. With the connection windows of [slow-fsync.md](slow-fsync.md): 46, 58, 105 and 60, 61, 109 MiB. |

Above the budget each camera keeps one segment in flight and spools the rest. Standbys' rings are not counted: they
are about 2 s each at all times, and would hold a node above its budget for good.

Segments used to end on a grid whose phase spread a node's writes. They now end at keyframes, so that a failed node
leaves whole GOPs, and the cameras' own GOP phases spread the writes. The phase allocator is gone.

## What the budget missed

Found by logging RSS, the buffer pool and the budget twice a second.

- The 186 MiB of a whole run were three steps of about 55: 26 more cameras, the outage, and the drain of the spool. In the drain
  the budget rose to 2 s of ingest although the disks answered quickly. Latencies above 4 s are not counted, since the first
  acknowledgements after an outage would open the budget in full.
- With a fifth of a core, 237 segments waited for the encoder, where none could be spooled: `slow-cpu.yaml` grew by 211 MiB in that
  window, and now by 69. Such a segment is spooled, and encoded when it is read back. A slot never reads the spool.
- A former owner's new segments counted as a standby's ring, and so not at all.
- Only a full spool lowered a camera's credit from 8 s to 2 s. Now 32 MiB of waiting video does, which covers a slow or failing spool:
  52 cameras then keep 78 MB waiting. That is a unit test; no scenario slows a spool. The price is that cameras lose frames up to 6 s sooner
  when the record nodes and the spool fail together.

The floor is one segment a camera, so a dedicated node with 222 cameras needs 111 MB plus the pool's rounding. That was not run.

`cannot-send.yaml` could not pass at first. Its second partition named the capture nodes, so the checker required a lag of 5 s
with no record node reachable. It now names the record nodes, which excuses the lag and no longer a lost frame or alert.

## After a pause

`failover.yaml` misses the target, with 196 MiB in its first 138 s. The node that is paused for 8 s goes from 137 to 307 MiB within 2 s of resuming, which is about the
video that its 50 cameras sent meanwhile. It probably reads its sockets faster than it spools, and offered segments use no credit. [The fix](bugs/resumed-capture-memory.md) confirmed that.
Charging a fenced owner's segments to the budget, instead of counting them as a standby's ring, was tried and dropped: a simulation test passed without it, and the only real run met a saturated disk.
