# One thread while the load is light

**Problem.** A segment passes through six goroutines. Whenever one becomes runnable and a processor is idle, Go wakes another thread to look for it, and the
work often moves to a core with a cold cache. `GOMAXPROCS=1` saved 12 to 17% in prototypes, but a reconnect storm needs every core.

| option | result |
| --- | --- |
| One loop for each shard of cameras, over its own `epoll` set | In a standalone probe, 2% better than goroutines on one processor. It would be a rewrite of the RTSP client, and a blocked camera would block its shard. |
| Goroutines locked to threads | Not built. Every handoff to a locked goroutine is a thread switch, which is the cost to remove. |
| `GOMAXPROCS=1` as a flag | The operator would have to choose between steady cost and storms. |
| **`GOMAXPROCS` follows the load** | 8% by itself, and a quarter fewer context switches ([recording-cpu.md](recording-cpu.md#the-converged-machine)). |

`base/parallelism` has two states, since two processors already bring back the wakeups. Every second tick, its goroutine yields until the run queue is empty.
If that takes 20 ms, a timer raises `GOMAXPROCS` to its limit. The process returns to one thread after a whole second below half a core.

- **CPU time alone is no signal.** A process that a crowded host gives a third of a core looks idle while it falls behind. The duration of a round covers that case.
- **The yielding goroutine cannot act itself.** It waits in the global queue, which a busy processor visits once in 61 switches. A timer's goroutine runs next.
- A node that does calibrated work, or decodes and tracks many cameras, mostly stays on all cores, and gains nothing here.
- Control nodes and gateways are excluded: their bursts come from clients, and would start on one thread.
