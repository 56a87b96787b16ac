# Console

## Noticing a dead feed

`EventSource` hides comments, so it cannot see that the keepalives of a paused gateway have stopped. The
`eventsource-parser` package reports comments, but has no callback for an `id` line without data, which is how the
gateway gives an idle consumer its cursor. The console therefore reads a `fetch` stream with a 30-line parser.

## Four cameras in sync

Making one video the master fails when that camera has a gap. The playhead is a plain clock, and each video follows it
every 100 ms: a seek above 0.5 s of drift, a rate change of up to 20% below that.

- The gateway ends each recorded playlist at the newest frame, so playback from a fresh alert would stop after 10 s. The
  console removes the end tag and withholds the growing last segment. It then played 11.2 s behind capture for 24 s
  without a stall; with a 10 s GOP, 16 s behind with one stall of 0.3 s.
- The cost showed on the audit screen: each reload, every 2 s per camera, was a new entry, because the gateway logged
  the end clipped to the present. It now logs the requested end.
- Wrong guess: that a live view could seek straight to the playhead. Cameras with 4 s and 10 s GOPs failed for their
  first seconds, because live segments start in mid-GOP and the seek skipped the keyframe. Seeking only inside the
  buffer gave a picture within 0.7 s in 3 of 3 starts.

## Snapshots

The synthetic detector decodes nothing, so its alerts have no JPEG. Decoding on the gateway would need ffmpeg there,
and `video.mp4` would log an export for each thumbnail. The browser fetches one GOP through HLS and decodes it, two at a
time and only for visible rows.

## Measuring 6,000 cameras

Four attempts to stream 6,000 low-bitrate cameras into one `faircam up` cluster failed, on a 32-vCPU machine that other
work was also loading. The failures were the cluster's, not the console's.

| capture nodes | fps | load average before | result |
| --- | --- | --- | --- |
| 4 | 5 | about 270 | No camera recorded after 120 s. |
| 4 | 5 | 73 | All recorded after 12 s. Then, around an intrusion on every camera, capture nodes stopped reporting and none recorded until the end, 70 s later. |
| 27 | 5 | 161 | The control leader was lost during admission. No idle CPU. |
| 6, `GOMAXPROCS=4` | 2 | 504 | At most 1,759 recorded, then none. |

The cause is not established. In the second and fourth attempts, established sockets rose from the expected 29,000 to
over 50,000, and in the fourth, system time reached 50% of the machine. That fits failovers that open second sessions
until the 28,232 ephemeral ports of the shared loopback address run out, but nothing was profiled. 2,000 cameras on 4
capture nodes ran without a fault.

The benchmark is about the browser, so it was changed to stream 1,000 cameras at a time and accumulate 6,000 cameras and alerts.
Most costs do not depend on the count, because the lists are virtualized and the store publishes at most every 100 ms.
These runs had different background loads:

| cameras and alerts | page load, ms | opening Alerts, ms | search in Alerts, ms | scrolling Alerts, frames/s |
| --- | --- | --- | --- | --- |
| 150 | 370 to 488 | 49 to 65 | 28 to 38 | 37 to 51 |
| 2,000 | 363 to 473 | 41 to 62 | 18 to 26 | 49 to 51 |
| 6,000 | 721 to 870 | 64 to 96 | 21 to 38 | 29 to 38 |

Writing the benchmark exposed a limit that was too low: a page load read 3,000 alerts of each priority, half of an
alert on every camera. It now reads as many as the list holds.

### The original form again

At `ec7d0d4`, with 4 capture nodes on an idle VM, all 6,000 cameras streamed at once in three of three runs, on a quarter of its CPUs.
6,000 simultaneous alerts were listed after 616, 552 and 630 ms. The groups are therefore removed. The earlier attempts ran at load
averages of 73 to 504, and these runs do not separate that from the fixes since. One run on 6 cores, with 2 capture nodes, still
had no recording camera after 60 s.
