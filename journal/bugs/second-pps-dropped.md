# An in-band PPS deleted the SDP's others (video 6)

**Found by** the video tester, a model. 240 of 250 recorded frames did not decode.

**Cause.** The first PPS in the stream replaced all of the SDP's, and sets were inserted only into keyframes without any.

**Fix.** Every kind of set is replaced by its identifier, and a keyframe gets those that it lacks.

**Cost.** None for a stream with one set of each kind.

**Tests.** `TestKeyframeWithOnePPSGetsTheOther`.
