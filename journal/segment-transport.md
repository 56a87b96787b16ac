# Segment transport

**Problem.** Every recorded byte crosses two connections, so the transport is the largest cost of recording.

`go test ./internal/rpc -run '^$' -bench SegmentTransport -cpu 4` sends a 500 KB segment twice and waits for each answer.
CPU time includes both ends. Idle 32-vCPU AMD EPYC VM.

| transport | CPU µs per segment, each run | allocated per segment |
| --- | --- | --- |
| gRPC call with a CBOR body, like our other calls | 7,725, 7,479, 7,623 | 3.7 MB |
| gRPC stream with a codec that neither encodes nor copies | 3,339, 3,694, 3,299 | 6 KB |
| Length-prefixed frames inside TLS (the baseline) | 1,184, 1,560, 1,363 | 5 KB |
| **Frames, with the body [encrypted once](encrypt-once.md) and one `writev`** | 743, 826, 756 | 8 KB |

gRPC at its best costs 2.4 times as much as frames under the same TLS. One segment is in flight at a time, which matches a
link's usual load but leaves gRPC's extra goroutine handoffs unamortized. The gRPC variants exist only in the benchmark.

`SO_RCVLOWAT` on the receiver, so that a body causes one wakeup, gave 387, 342 and 363 cameras per core against 380, 251
and 321 without it. Only the first pair ran undisturbed ([wakeups.md](wakeups.md)), so the gain on loopback is perhaps 2%.
It should be larger with 1,500-byte packets, which was not measured.

## Encryption outside the sender's mutex

Every camera of a node was encrypted under one mutex, and 1 MiB could wait in FIFO order behind a connection's scheduler: 512 KiB in the
process and 512 KiB in the kernel. Encryption now runs in a goroutine for each segment, and the two queues hold 64 and 128 KiB.

`BenchmarkSmallSegmentBesideLargeOnes` on 6 CPUs, alternating, at a load average near 100, shows no gain: its p99 was 58, 53 and 58 ms before
and 60, 52 and 63 ms after. It saturates its CPUs and runs over loopback, so it probably measures neither queue. The change is kept for
its bound: at 100 Mbit/s the two queues now drain in 16 ms instead of 84 by arithmetic, plus one segment.
