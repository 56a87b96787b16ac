# Events on many gateways and consoles

## Segment events

Every gateway with a subscriber received every camera's `segment` events: by arithmetic 180,000 a second with 6,000 cameras and 30
gateways. A gateway now tells each publisher its consumers' cameras.

| option | outcome |
| --- | --- |
| Batch for longer | Adds up to 80 ms to the observed lag. Not built. |
| Reopen the stream with a filter | Existing consumers would lose the events in flight whenever another subscribes. Not built. |
| A call that changes an open stream's filter | Chosen. An older publisher refuses it and keeps sending everything. |

CPU without the calibrated work was 19 cores per 1,000 cameras in run 10 and 15.4 in run 15, against 15 to 16 at 600 cameras. Many
commits lie between those runs, and this change was not measured by itself.

## Relay attempts

With 33 gateways, 54 capture nodes and 2,000 cameras on 26 overloaded cores, gateways took every source for silent. Each route then opens
six TLS connections every 200 ms. With a limit of 20 attempts a second, retried requests fell from 2,353 to 134 and the worst lag from
31 to 17 s, one run each. Both runs were saturated and failed.

## Alerts behind playback

The 500 players request 8 s clips together, so a gateway's link sees a burst every 9 s. In run 14, alerts took up to 2.3 s in those bursts.
In run 15 the three gateways had 19,073, 6,519 and 10,252 retransmission timeouts, those of the first including its partition. Of 21 sampled
consumers, the medians were within 50 ms of each other, and the p99 ranged from 0.06 to 2.7 s. That is loss with exponential backoff, not a queue.

Trials on three small clusters, each with three gateways, six console machines and 500 playbacks, in the order run:

| cluster | version | `--network-mbps` | alert p99, max, ms | timeouts of the worst gateway |
| --- | --- | --- | --- | --- |
| 1 | A response's first chunk bypasses the limit | 2,000 | 272, 396 | 4 |
| 1 | All video within 75% | 2,000 | 877, 1,776 | 148, with 28% CPU steal |
| 1 | The same | 1,500 | 322, 453 | 28 |
| 2, at 172 alerts/s | The same | 1,400 | 160, 247 | 11 |
| 2 | Alerts coalesced for 50 ms (`28533f5`) | 1,400 | 1,805, 2,211 | 624 |
| 3 | The same | 10,000 | 299, 343 and 390, 405 | 9, 25 |
| 3 | And an MSS of 8,960 instead of 59,948 | 10,000 | 230, 290 and 264, 341 | 4, 14 |

None of my three explanations held:

- **The unpaced first chunks.** Their limit stays, because it bounds the rate that `--network-mbps` promises. It raised the p99 of a
  playback's start from 496 to 858 ms at that low setting. At the default, `noisy-readers` with seed 952 met every target in three
  alternating runs each of `c013f5e` and `7597437`.
- **13,000 alert packets a second.** Coalescing cut a gateway's packets by 42% and the gateways' CPU from 3.05 to 2.78 cores. It added 54 ms at the
  median and did not prevent the timeouts, so a later commit removed it.
- **Large packets.** The smaller MSS was slightly better, but cluster 3 had no failure to prevent, even without a limit.

The failure comes and goes on single machines. The remaining explanation is a link whose capacity drops below any fixed limit. A local
link that dropped up to a third of its packets kept alerts within 813 ms in nine runs, so it does not reproduce the failure.

Not built: a limit for each client address that follows the retransmissions of its event streams, with `TCP_NOTSENT_LOWAT` on video
connections so that it takes effect at once. It needs a reproduction first.

## The first consumer at 592 machines

In the second run at 24,000 cameras, two gateways gave their first consumer no `analysis` event for over 3 s. Each had opened two TLS connections to every capture node, and each stream carried all cameras until a
second call selected some. The streams now open with their selection, on the connection over which the gateway polls the node. A stream that has failed still gets a new connection, because the old one may be in TCP's backoff.

`BenchmarkFirstSubscription` takes 1.4 to 1.8 s of CPU for both ends, against 4.4 to 6.0, in three alternating runs on a loaded host. The two changes were measured only together, and without events, so the old figure omits the unselected ones.

A quarter of such a gateway's allocations were copies of all cameras at each poll, and of all nodes four times a second. The first are gone and the second are smaller. Its profile is otherwise flat: 13% is the collector, with 23,000 goroutines.
