# Three deviations in framing lost video (cameras 1, 2 and 3)

**Found by** the cameras tester, a model. Units joined by start codes after an SEI left a silent hole, slices with a timestamp each were not recorded,
and a packet inside a response cost its GOP.

**Cause.** Only a unit that began with a delimiter, VPS or SPS was split. Any new timestamp ended a frame. A response was assumed to be contiguous.

**Fix.** Every unit is split, except within an SEI's declared size, and a fragmented start code is skipped. Splitting slices at any start code broke
unescaped payloads, so what follows must be plausible. A later slice of a picture may be up to 16 ms newer. A packet inside a text message is moved
before it.

**Cost.** Each slice is searched for start codes.

**Tests.** `rtsp/decodability_test.go`.
