# Masked export

**Problem.** Video for a third party must hide bystanders, and a copy that was masked with another tool fails `verify`.

| question | rejected | chosen |
| --- | --- | --- |
| Where the work runs | A job with an ID. A gateway owns no data, and behind a load balancer the next poll reaches another one. | One streamed response. Closing it stops ffmpeg, and a hub forwards it like any route. It cannot resume. |
| Progress | Bytes against an estimate: a simulated camera's 18 MB became 2.1 MB. | JSON lines with the encoder's own position and the next bytes of the zip file. Base64 costs a third more on a link that the encoder cannot fill. |
| The URL | A `mask` parameter of `evidence.zip`. A gateway of `bb87e2b` ignores it, and would send unmasked video. | Paths of their own. The manifest has its own format for the same reason: an old `verify` would not show the masks. |
| The start | The keyframe before it, as in other exports. A mask from `start` would leave up to a GOP visible. | Exactly the interval, since every frame is encoded anyway. |
| A mask's first frame | The first one captured in its interval, as I first wrote it. A cross-test found the frame that still shows at its start unmasked. | The gateway looks that frame up and extends the mask to it. |
| A mask outside the interval | Ignoring it. A mistyped date would leave its region visible. | Refused. |
| `recorded` | That of the input. ffmpeg silently drops a frame that it cannot decode. | ffmpeg prints each frame's time, and a missing one is a `not_exported` gap. |
| Blur or black | Blur, which can leave a person recognizable. | Black. |

The original is hashed on its way into ffmpeg. It is the file of an unmasked export, so anyone who may export that interval can reproduce the hash.

## Encoder settings

20 s of `campus.mp4`, scaled to 1080p with noise and encoded at 4 Mbit/s (10.4 MB). One thread, one run each, on a busy host:

| x264 | CPU, s | MB | PSNR outside the mask, dB |
| --- | --- | --- | --- |
| `ultrafast`, CRF 20 | 9.1 | 27.9 | 48.3 |
| `superfast`, CRF 20 | 12.9 | 23.5 | 48.9 |
| `superfast`, CRF 23 | 12.0 | 14.8 | 47.1 |
| **`veryfast`, CRF 20** | 13.9 | 9.5 | 46.8 |
| `veryfast`, CRF 23 | 12.8 | 6.2 | 45.0 |

I first chose `superfast` for its speed. It saved 7% of the CPU and more than doubled the file, which a browser holds until the end.
