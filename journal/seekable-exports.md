# Exports with a length, an index and ranges

**Problem.** `video.mp4` was a fragmented file of unknown length. Chromium showed 2.24 s for 60 s and could not seek, `curl -C`
could not resume, and behind nginx, which speaks HTTP/1.0 upstream, an aborted response looked complete.

| option | why not |
| --- | --- |
| Write the file to the gateway's disk first | A gateway has no disk budget, and 24 hours is 43 GB before the first byte. |
| Read all video once to learn the sizes | The same wait, without the disk. |
| Store each segment's frame count and size of samples in the index | A format change that old video lacks. |
| An HTTP trailer, or `Transfer-Encoding` only | The proxy drops both. |
| **Pad each segment's fragment to a size that its header bounds** | Chosen. |

A stored body has 21 bytes for each frame and the parameter sets once. A fragment needs 16 bytes for each frame, at most one
copy of the parameter sets, and 104 bytes. So `size + 104` always suffices, and a `free` box takes the rest: about 0.05% at
4 Mbit/s. Only the two clipped ends are read in advance. Their codecs are compared, so most codec changes are refused before the
first byte. The `sidx` has at most 8,192 entries, which are also the positions from which a range is written.

`BenchmarkExportStart`, means of five on a machine at a load average of 60, each with a file that the gateway had not seen:

| video | first byte | resumed in the middle |
| --- | --- | --- |
| 10 s | 4 ms | 5 ms |
| 1 hour | 44 ms | 34 ms |
| 24 hours | 554 ms | 585 ms |

The time is the listing of headers. A gateway keeps the layout of its last 16 long files, so a player's seeks do not repeat it.

Signed evidence still uses the streaming writer. It must survive video that expires during the export and end at a codec change,
and the manifest describes what was written. A file with a promised length can do neither. `faircam export` resumes it with
`video_offset`: the gateway reads from the start for the hash and sends only the rest.

## Playlists

- **Picture size.** An initialization section for every media segment would be exact, but a browser then waits for a keyframe
  after each one, and live segments need not start with one. Recordings bisect their segments for changes and name a new
  section after each gap. A change that is undone inside one half stays in band only. Live playlists read every segment's
  parameter sets, which the player is about to fetch anyway, and put them into the section's URL, so that it is the same in each reload.
- **Numbers past the retention.** They were sums over the epochs and gaps since the view began, and fell when those were pruned.
  Numbering by time needs `EXT-X-GAP` and segments that do not start at keyframes. A count in the control state would cover
  epochs but not gaps. Each gateway now continues from its last reply, and answers 410 if it has none and the start has expired.
- **Open GOPs.** Dropping the leading frames made hls.js and `<video>` play x264's open GOPs, live and recorded, with seeks.
  **Not with `b-pyramid` as well:** the first P-frame then tells the decoder to release pictures from before the keyframe, which
  ffmpeg only logs and Chromium treats as fatal. The only cure is to rewrite slice headers or to insert a made-up IDR picture,
  and an export holds the camera's own frames, so neither was built.

### The same fault in WebCodecs

The table counts the non-IDR keyframes of x264 streams (`open-gop=1`, 14 s of `testsrc2`) from which Chromium 156's `VideoDecoder` failed,
with no faircam code involved. From the others, every frame was bit-identical to a decode from the IDR picture.

| x264 settings | failed starts |
| --- | --- |
| `keyint=25` | 5 of 13 |
| `keyint=25:b-adapt=0` | 13 of 13 |
| `keyint=25:b-pyramid=none` | 2 of 13 |
| `keyint=24:b-adapt=0`, 8 s | 0 of 8; 8 of 8 when the leading frames, or only their reference frames, are kept |

So the B-pyramid is not the condition, and the console is affected too. The first P-frame unmarks pictures by their distance in `frame_num`.
ffmpeg's command line reports `mmco: unref short failure` and decodes every frame, and fails like Chromium with `-err_detect explode`. A start probably works
only when ffmpeg's filling of the gap in `frame_num` happens to create those pictures: the failure without a pyramid that I traced had `frame_num` 0.
The WebCodecs registration asks for an IDR picture at a start, and allowing recovery points is an open proposal (w3c/webcodecs pull request 910).
An earlier start does not help, since x264 writes no second IDR picture. A cure that holds for hardware decoders too must make the keyframe an IDR
picture and renumber every later slice. The console does that; see bug-console-open-gop.md.
