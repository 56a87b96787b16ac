# Cameras that deviate

Reports of real cameras showed kinds of behaviour that ended a session or lost a GOP. `scripted_camera_test.go` has a camera that
shares no code with the client or the simulator.

| kind | decision | rejected |
| --- | --- | --- |
| Unknown NAL types | Ignored before they can end a frame or change its timestamp | Marking the frame corrupt, which lost every GOP |
| Bytes between packets | Skipped up to a packet that has a low channel and RTP's version. The frame is corrupt only if a sequence number is missing too. | Reconnecting |
| A second RTP source | Held. It is foreign once the current source continues, and the successor after 1 s of silence. A packet that continues the sequence numbers and timestamps is the same stream. | Trusting the SSRC of SETUP, which cameras misreport; taking every packet, which corrupted frames silently |
| Keepalives | OPTIONS and receiver reports always. GET_PARAMETER only if advertised, or after a session ended near its timeout. | Trying GET_PARAMETER first, which costs one gap on cameras that close on it |
| Two digest challenges | SHA-256, then MD5 once | Falling back to Basic, which would send the password |
| H.265 intra refresh | A recovery point, or repeated parameter sets without an IDR for 65 s, is a keyframe. With no mark for 65 s, every 4 s is one. | Waiting for an IDR that never comes |
| 461 to TCP | UDP behind the same socket interface, reordered for 40 ms, and never for `rtsps` | A second receive loop |
| RSA key exchange | Offered only to a pinned certificate. Otherwise the message names it. | Offering it to every camera |
