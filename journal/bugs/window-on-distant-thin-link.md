# The send window kept a long queue on a distant, thin link

**Found by** `TestScaledRequestsFillAStationsLinkWithAShortQueue`, whose limit of 150 ms had been raised by two round trips to pass. It is 150 ms again.

**Wrong guess.** That the window's minimum was the only cause. With that fixed alone, the queue rose from 211 to 330 ms, because the overshoot of the first second then lasted into the measurement.

| cause | fix |
| --- | --- |
| A completed transfer released all that were *granted* before it. Goroutines that are woken together write in any order, and Go runs the last one first, so one acknowledgement released a whole burst. | Transfers are ordered by their writes. |
| The minimum counted only the queued share, so at 40 ms it allowed 35 kB in flight instead of 8. | It is converted to that share. |
| So did the bound by recently delivered bytes, which allowed 4.3 times as many in flight. | Likewise, plus one round trip. |

The longest queue in ms on the simulated link, in the first second / after settling, with six flows. One run each; each column adds a change.

| link | before | write order | minimum | delivered bytes |
| --- | --- | --- | --- | --- |
| 1 Mbit/s, 40 ms | 277 / 214 | 277 / 214 | 242 / 6 | 107 / 6 |
| 2 Mbit/s, 40 ms | 412 / 172 | 144 / 106 | 157 / 31 | 99 / 36 |
| 2 Mbit/s, 250 ms | 693 / 3,133 | 693 / 982 | 687 / 1,073 | 199 / 247 |
| 100 Mbit/s, 1 ms | 35 / 28 | 16 / 13 | 16 / 13 | 17 / 13 |
| 100 Mbit/s, 100 ms | 151 / 33 | 150 / 9 | 128 / 9 | 72 / 9 |

**Cost.** At 2 Mbit/s the link is 90% used instead of 100% with 40 ms, and 64% instead of 98% with 100 ms. At 20 Mbit/s, scaled chunks and 40 ms it is 63% instead of 77%, and with 100 ms a third before and after,
2 to 4 s after the start. Those were not traced. No real link with a delay was measured. `impaired-links.yaml` passes before and after, with 185 and 182 Mbit/s of playback and the same alert latency, in one run each.
