# Inter frames were stored as keyframes (video 1 and 2)

**Found by** the video tester, a model. After one lost packet at a 60 s GOP, and after an H.265 camera's reconnection, seconds of undecodable video
were listed as recorded.

**Cause.** Intra refresh was assumed after 65 s without a keyframe, also when one had been lost, and for any H.265 frame with parameter sets in a new
session.

**Fix.** A loss restarts the 65 s, and a stream with periodic keyframes is never assumed to refresh. The sets of a session's first frame do not count,
nor do later ones if the previous session had periodic keyframes. A node's first session cannot tell repeated sets from intra refresh before its first
keyframe; waiting 65 s to find out would lose that much of real intra refresh at every failover.

**Cost.** An H.265 intra-refresh session that happens to start at a cycle's first frame is recorded from the next cycle.

**Tests.** `rtsp/decodability_test.go`.

**After a second test.** Two keyframes first ruled out intra refresh for the session, which stopped a refreshing camera after a second IDR frame. Now
65 s without a keyframe or a loss always suffice.
