# Inter frames were stored as keyframes (video 1 and 2)

**Found by** the video tester, a model. After one lost packet at a 60 s GOP, and after an H.265 camera's reconnection, seconds of undecodable video
were listed as recorded.

**Cause.** Intra refresh was assumed after 65 s without a keyframe, also when one had been lost, and for any H.265 frame with parameter sets in a new
session.

**Fix.** A loss restarts the 65 s, and a stream with periodic keyframes is never assumed to refresh. The sets of a session's first frame do not count,
nor do later ones if the previous session had periodic keyframes. A node's first session cannot tell repeated sets from intra refresh before its first
keyframe; waiting 65 s to find out would lose that much of real intra refresh at every failover.

**Tests.** `rtsp/decodability_test.go`.

**After a second test.** Two keyframes first ruled out intra refresh for the session, which stopped a refreshing camera after a second IDR frame. Now
65 s without a keyframe or a loss always suffice.

**Repeated sets, and the first cycle.** The first fix lost the first cycle of a session that began with one, and a first session still took any later sets
for a cycle. No header tells the two apart, but the picture does: a cycle begins with intra blocks at the left or the top. The first coding unit's prediction
mode is now decoded for H.265 inter frames that have sets. In two clips of real footage with noise, it was intra in 18 of 18 starts of x265's cycles, and in none
of about 1,400 other inter frames. Sets before a predicted block also show that the stream's sets mark no cycles. A session's first frame needs more evidence,
so it and its successors are held until the next sets confirm it. Tests: `rtsp/ambiguity_test.go`.

**Cost.** A refreshing encoder whose cycles begin elsewhere is recognized only after 65 s in a node's first session.

**One intra block is no cycle.** An ordinary picture can begin with one too. A recording now holds its first candidate wherever it is in the session, and stores it only if
the next sets also precede an intra block and most frames between them do not. A keyframe, or sets before a predicted block, refute it
(`TestH265ParameterSetsInAStreamWithFrequentIntraBlocksAreNoKeyframe`). A real refreshing camera's first cycle is stored one cycle later, and none is lost. The substream does not wait.

**Open.** A corner that changes exactly with the sets still passes for a cycle. So do slices with scaling lists in the PPS or long-term references, which are not parsed. Only 65 s
without a keyframe would exclude those, and a real refreshing camera would exceed the 16 MiB that a session may hold at 2 Mbit/s.
