# Playback bugs that stay open

A model made these attempts. Each named test is expected to fail.

## J36, silence in a GOP above 4 MiB

The viewer really has no decodable frame, so omitting the notice would show a frozen picture as live. The attempt raised a feed's limit to 32 MiB, within
the process's 64 MiB. The table has the share of frames at which a viewer gets a complete GOP, for cameras of 4 Mbit/s whose 30 s GOPs start together,
and for one more camera with a 4 s GOP.

| cameras with 30 s GOPs | their share, 4 MiB | their share, 32 MiB | other camera, 4 MiB | other camera, 32 MiB |
| --- | --- | --- | --- | --- |
| 4 | 28% | 100% | 100% | 100% |
| 8 | 28% | 55% | 100% | 62% |
| 15 | 28% | 29% | 100% | 45% |

On a virtual clock, a viewer that joined after 28 s caught up at 1,000 Mbit/s. At 20 and 100 Mbit/s it exceeded the queue's 1 s and waited for the keyframe
anyway. The change harms other cameras and helps few viewers, so it was dropped. Test: `TestViewerThatJoinsALargeGOPGetsNewFrames`.

The false report is fixed. A capture node's keepalive has a byte of payload while it omits frames, which an older gateway ignores. The notice then says that the
camera is sending and the view waits for a keyframe, and changes if the camera does stop: `TestStalledLiveStreamIsCalledSilentOnlyWhenItsCameraIs`.

## J30, each player holds a segment beyond the cache's capacity

The attempt made a read wait until its segment fits. Seven stalled players then filled a cache of ten segments with their read-ahead, and the eighth got
nothing for a minute. It was dropped: a bound needs to take segments from stalled players and read them again. Test: `TestStalledPlayersHoldBoundedMemory`.
