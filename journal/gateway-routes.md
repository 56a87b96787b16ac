# The cost of each API route

## Method

`go test ./internal/gateway -run '^$' -bench . -cpu 4` runs the client, the gateway, one control node and three record
nodes in one process. Small is 16 cameras and 2 minutes of history. Large is 6,000 cameras, of which one has 20,590
segments, 355 gaps and 7,100 alerts. The machine was a shared 32-core AMD EPYC with a load average of 25 to 95, so only
large ratios mean anything. Times are means in ms, from one run before and two after the changes below.

| route | small | large, before | large, after |
| --- | --- | --- | --- |
| `/status` | 0.4 | 18 | 0.3, 0.7 |
| `/coverage` | 0.3 | 15 | 2.6, 1.9 |
| `/alerts?priority=normal`, 100 items | 3.2 | 237 | 10, 8.8 |
| `/alerts?order=desc`, 100 items | 2.9 | 5.8 | 5.5, 4.6 |
| `/alerts`, all items | 3.0 | 126 | 113, 116 |
| `/cameras`, all items | 0.7 | 51 | 53, 50 |
| `/segments`, up to 1,000 items | 1.8 | 11 | 7.8, 7.5 |
| `/gaps` | 2.3 | 9.5 | 9.5, 8.6 |
| `/timeline` | 2.7 | 21 | 21, 19 |
| `/video.m3u8`, whole history | 2.0 | 91 | 111, 87 |
| `/video.mp4`, 10 s of tiny frames | 2.0 | 2.4 | 2.0, 2.4 |
| `PUT /cameras`, all cameras | 8.2 | 653 | 884, 428 |

A 500 kB segment takes 3.1 to 14 ms, a cached MP4 streams at 0.8 to 1.1 GB/s, and a burst of 1,200 alerts reaches 200
consumers in 306 to 325 ms, the consumers' own parsing included.

## What was slow

- **Status and coverage** made a pass over all cameras for each request. 200 consoles that poll once a second would have
  used three cores. One pass now serves all callers for 250 ms, and a caller's sites are filtered from its result.
- **A filter on thousands of cameras** made each record node seek each camera's index. Above 200 cameras the gateway
  first scans four pages by time, and uses the index only if that does not fill the page. Scanning alone was rejected,
  because a filter that matches nothing would read the whole history.
- **The first gap query after a capture node paused** took 1.2 s: 500 ms for the watermark, then 700 ms for the camera's
  status. The two now run in parallel. Later queries took about 30 ms, since both remember the silent node.

Polling every capture node in the background was rejected: it costs every gateway the decoding of 6,000 statuses a
second while nobody looks. Statuses are fetched on demand, and concurrent requests share a call.

## huma's defaults

Its validation errors carry the enclosing object, or the whole body when the JSON is malformed, so a camera without
`main_url` would have had its password sent back. The error constructor is replaced, and only scalar values of fields
that cannot hold a secret are repeated. Its documentation page loads scripts from the internet and is turned off.
