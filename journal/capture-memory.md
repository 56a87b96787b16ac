# The memory of a capture node that cannot send

A node with 52 cameras that could not send for 15 s grew by 371 MiB. Each camera had a credit of 8 s and a writer's
window of 2 MiB, and nothing bounded their sum: 888 MB on a dedicated node.

| option | why not, or result |
| --- | --- |
| Smaller credits | A reconnect storm needs them: segments wait for their session's setup before they can be spooled. |
| A fixed limit on the bytes in flight | 222 cameras on disks that take 400 ms per fsync have about 100 MB in flight. A limit of 48 MiB would cap the throughput below the ingest. |
| 48 MiB plus 2 s of the acknowledgement rate | `cannot-send.yaml` grew by 100 MiB while one node of 52 cameras was cut off, and by 127 MiB with all three cut off. Over the whole run it was 283 MiB: that rate is highest while a spool drains. The machine was overloaded in that run. |
| **The larger of 48 MiB and 2 s of the lesser of the ingest and acknowledgement rates** | 114 MiB while one node was cut off, 132 MiB with all three cut off, and 183 MiB over the whole run, with no frame lost. One run on a shared machine. The last two miss the target of 128 MiB. |

Above the budget each camera keeps one segment in flight and spools the rest. Standbys' rings are not counted: they
are about 2 s each at all times, and would hold a node above its budget for good.

Segments used to end on a grid whose phase spread a node's writes. They now end at keyframes, so that a failed node
leaves whole GOPs, and the cameras' own GOP phases spread the writes. The phase allocator is gone.
