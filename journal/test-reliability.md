# Tests that hold on a slow host

**Problem.** CI failed twice, each time in one test that had passed every local run. The first was a
[port race](port-reservation.md). In the second, a gateway fixture that starts in 2.5 s took over 6 s, a
capture node's status missed the gateway's 700 ms wait, and the coverage test read the fallback answer.

**Wrong guess.** That two or three green runs on an idle machine show a suite of 600 tests to be reliable.

**Method.** Build every package's test binary with `-race` and run them in random order from more workers
than cores. In some rounds, stop each binary with SIGSTOP at random intervals. The pauses reproduced the CI
failure in the first minutes.

| round | workers on cores | pauses | binary runs | failed |
| --- | --- | --- | --- | --- |
| all packages | 14 on 16 | none | 407 | 10 |
| all packages | 14 on 16 | 1.2 s, 0 to 3 s apart | 296 | 12 |
| real-time packages | 24 on 16 | 0.8 s, 0 to 1 s apart | 225 | 30 |
| other packages, after the first fixes | 9 on 8 | none | 210 | 0 |
| gateway, event, analysis and CLI packages, after them | 12 on 8 | 1.1 s, 0 to 2 s apart | 129 | 25 |
| all packages, after the conversions below | 7 on 8 | 1.2 s, 0 to 3 s apart | 157 | 0 |
| the changed packages | 10 on 12 | none | 160 | 3 |
| the cluster packages, after the last product change | 28 on 32 | 1.2 s, 0 to 3 s apart | 70 | 1 |

The property tests also ran for 200,000 cases or 2 minutes each, with no further counterexample. The whole CI script then
passed four times of four, two at a time on 32 cores.

**Product bugs behind the failures.**

| failure | cause |
| --- | --- |
| A restored event store listed 713 of 905 alerts | [It stopped waiting for a slow peer](event-log.md) |
| Cameras never left a dead node | [Each stall of the leader restarted all timeouts](failure-detection.md) |
| The cluster clock was wrong by an hour | [A stall used up the time for choosing it](failure-detection.md) |
| A capture time in the future, from a random seed | [An overflow](capture-time.md) |
| Two frames with one presentation time | [A clock correction between B-frames](capture-time.md) |
| `faircam restore` found no leader, in all 11 runs | A regression from the clock fix above |

**Options for the tests that were themselves wrong.**

| option | verdict |
| --- | --- |
| Retry failed tests in CI | Rejected. It would have hidden the first five bugs above. |
| Longer limits | Rejected. The product's own timers, such as the 700 ms, decide the outcome. |
| A virtual clock and in-memory connections | Chosen for RTSP, the simulator, the checker, replication and repair. The RTSP tolerance for capture times fell from 500 ms to 5 ms. Real sockets keep tests whose assertions hold at any speed. |
| Poll for an answer that is documented as best effort | Chosen for camera statuses and transient events. |
| Less concurrent load | Chosen too. `-parallel` defaulted to the core count, so one process started 32 clusters with etcd under the race detector and stalled for seconds. With 4, the gateway package takes 69 s instead of 57 s and each test about 1.3 s instead of 3.5 s. |

**Other findings.**

- `testing/synctest` can crash the race detector when two threads fire expired timers (Go issue 78156): 20 of 20
  runs of a reproducer with four threads, none with one. `clocktest.Run` uses one, and a lint rule requires it.
- Under `-race`, Pebble records a stack trace for each iterator, and each lookup opened one. Sharing one iterator
  per batch cut the restore tests from 34, 27 and 22 s of CPU to 17, 15 and 12 s.
- One restore test still exceeded its 20 s wait in the 3 failures of the 160. Hedging resent a pending batch to the same
  slow node, so 900 events left up to 2,412 index entries to restore. Attempts now share a pending copy, which leaves 900.
  The test takes 1.7 s alone and still took up to 25 s with eight test binaries on 12 cores, so the two restore tests no
  longer run beside the package's other tests.
- A webhook receiver once got a message with another secret's signature. The only other secret belongs to the test's hung
  webhook, whose port was released while its cluster still retried, so another copy of the test probably took that port.
  This was inferred, not reproduced. The port now stays open until the cluster stops.

**What stays timed.** The scenarios, the audit and the real-camera tests judge the 3 s and 5 s promises on real
processes, so they run alone. The scenarios average 4.4 cores. Two copies passed on 8 cores, and four copies beside the
browser tests all failed. Motion decoders run at a low priority and starved beside other test binaries in 2 of 27 runs.
A camera's clock step or resend during a pause of the whole host gave capture times that were wrong by 0.5 to 6.9 s; no
test covers that double fault.

## Browser tests on two cores

One failure of the browser tests in CI led to repeating them on slow machines: five copies at once, each on two cores. The first ten such runs had five
failures, and one of three runs on starved cores failed. One run on ten cores had shown nothing.

| failure | cause | fix |
| --- | --- | --- |
| "Sign in again" beside "Password changed" | **Product.** A poll with the old cookie got 401. | A read that overlaps the change is repeated. |
| A picture was 6 s from the playhead | A B-frame at the change of a second is the mean of two digits, which the test misread. It needs no load. | The reader knows the blend, and one test now reads every frame of 2.5 s. |
| A third decommission was refused | A slow write had left three or four copies, and the test killed every holder. | It takes a segment with two. |
| "Video lost" stayed | Probably the second camera's loss was detected after the dialog opened, which the dialog omits by design. | The test acknowledges what the API still lists. |
| "Skip gap" was gone; the picture was from after a gap | Playback had left the gap. | A paused link; the page records the picture itself. |
| A gap's start moved | It was read while the video around it was in flight. | It is read again after the acknowledgement. |
| A click was lost | Probably a banner ended and moved the button. | The test waits for the banners to end. |
| An overlay beside "Earlier picture" | A stall between two queries. | One query. |
| 250 steps took over 120 s | Starved cores. Each step has its own timeout. | A test may take 300 s. |

Five further copies shared their cores with a benchmark and were stopped after 8 minutes, with nine failures. In four, control had no leader; the
tests' own API calls now repeat after 503. In three, playback was slower than a third of real time, and that wait is now longer. Two clicks that timed out
were not traced. With much less than a core for each browser and cluster, these tests are not reliable.

## The outbox's overflow test

`TestEventsBeyondTheMemoryLimitAreStoredLater` failed once on a busy host. It stored 33 MiB on two members under the race detector, which took 15 to 17 s of its 20 s.
Its 33 filler events now have one ID. They fill the publisher's memory as before, and each store keeps one.

## Starved cores again (J40, J41)

The lead developer, a model, repeated both at `9aa24d2`, pinned to cores that other work shared, at load averages of up to 150. All 73 Go packages without real-time scenarios passed on four cores.
On two, 65 of 69 browser tests passed. Three of the others timed out, and one export lacked the alert's time. They were not traced further.
A random test that failed without load had [a cause in the product](bugs/capture-time-after-arrival.md).

## Capture tests with RTSP sessions in real time

A fixer, a model, ran the tests of session limits, refused streams, stops and credentials as 16 processes on four cores. 18 of 79 runs failed, and 31 of 62 with pauses of up to 0.9 s.
Two tests dialed once and missed the handshake's 600 ms, one missed its 5 s, and one read a report between a yield and the end of its session.
All now run on the virtual clock over in-memory connections, with the same limits, and 240 of 240 runs passed. For that, `rtsp.Options.DialSocket` is exported.

## Random delays at locks and channels

Repetition rarely hits a window of a millisecond. The same fixer, a model, therefore built the tests and `faircam` with a `-overlay` of the Go runtime that sleeps for up to 40 ms at random
locks, `select`s and channel closes of this module, and yields there on a virtual clock. Some rounds also paused the test binary for up to 0.9 s.

| failure | cause | fix |
| --- | --- | --- |
| The cheap stream of the decoder's overload test shed frames, in 15 of 90 runs on a busy host | The companions have a low priority. | A virtual clock with real companions: 120 of 120. |
| No excess was evicted, in 1 of 183 runs | A preemption split a batch, which moved the ends of volumes and left over 5% available. | The test records until the disk is that full, and the helper builds segments before it appends. |
| A page of events had no cursor | One of two members had listed an event that the other lacked yet. | The tests wait until each event is stored. |
| A failover left no gap, in 4 runs with pauses | Probably a stall of the camera had given the successor a trial session. | The successor starts after the owner's death. |
| No video after a forced decommission | Probably the holders were not yet known to be down, so they were not declared dead. | The test waits for that. |
| Lost video had the cause `capture_failover`, in one run | **Product.** [A trial hid a part of the loss.](bugs/lost-tail-hidden-by-trial.md) | See there. |

Not fixed, and seen only with pauses or with over five clusters on each core:

- A record node that gets no answer from a slow leader within 0.5 s counts as having none, so the tests of a cut-off gateway got 200 instead of 503.
- A trial after a stall of the camera changed the owner that the backup test expects, and a stall made a gateway take a former owner for silent.

## A property and a rebalancing move

CI failed twice on a commit that had passed it before.

| failure | how it was found | cause |
| --- | --- | --- |
| `TestSampledFrameIsReadAtTheFirstTickAfterItsArrival` | After 842 cases; CI runs 100 | The property. The schedule also awaits a frame that is due up to 200 µs before a slot, and the test counted that as early reads. That frame now has the same limits as the sampled one: 900,000 cases pass. |
| `TestRecordingAndMotionAlerts` | 2 of 6 runs on a busy host; then 0 of 20 | **Product.** [A measurement moved healthy cameras.](bugs/measurement-moves-cameras.md) |

The first test's limit had gone from 6 ms to the tick of 24.25 ms. That is the design, and it is within the 25 ms that an alert may gain, which the test now states.

Every other `rapid` property passed 20,000 cases. Repeating new tests found one more flake before CI did: the browser's search test failed 5 of 13 runs, because the index omitted a second in which an intruder stood still.

Three more failures came from repeats and from the next CI run:

| failure | rate before, and after | cause |
| --- | --- | --- |
| Three tests of session yields with 16 nodes, in `capture/device` | 10%, 3% and 1%; then 0 of 280, 2,000 and 2,000 | **Product.** A probe that got a freed session kept it for 0.5 s or until its first frame, so the claimant was refused again and higher ranks yielded too. It now ends 30 ms after the response to PLAY. |
| Five tests of `test/audit` | One CI run, all in their first seconds | **Product.** The wait for a [login turn](shared-devices.md) counted against the dial's timeout, so a new camera's first gap was `camera_unreachable`. |
| `TestTakeoversLoseNoMessageAndFailingOnesDoNotHoldTheCursor` | One CI run, by the race detector | The test waited for the dispatcher while the retry queue could still add to it. `worker.run` has the right order. |

Two loosened checks were restored:

- The send window's 150 ms, by [fixing the window](bugs/window-on-distant-thin-link.md).
- `TestBurstingCameraDelaysAnotherByAtMostTwoBatches` had come to yield after each append. Without that, its last append is accepted if the writer happens to start just before it: 1 of 10 runs, and 0 of 200 at `bb87e2b`,
  whose writer did not yield. The test now runs both bursts, and bounds the number of accepted segments instead of naming the last.

**Lesson.** One green run of a property says little. A failure rate of 1 in 800 cases fails one CI run in eight.

## A frame step of 28 or 52 ms

The browser test of stepping required 40 ± 10 ms for each step, and once saw a deviation of 12. The recorder may shorten an interval by up to half when it corrects its estimate of the capture times, so
the tolerance asserted more than the product promises. I take that for the cause; the failure did not print the step's sign, and did not recur. The test now compares every step, within 2 ms, with the intervals
that ffprobe reads from the export, and requires the backward steps to retrace the forward ones.
