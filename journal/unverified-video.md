# Storing every frame, and marking what is unknown

## Problem

A pause of the encoder and a discard that leaves the frame counter unchanged have the same headers and timestamps. So do a long GOP and intra refresh without
recovery points. The recorder guessed both. It buffered up to 16 MiB until a later keyframe, compared GOP lengths, and in the last resort asked whether a GOP lasts whole
seconds ([the history](bugs/discarded-reference-frames.md)). For x265's refresh cycles it decoded the first block with a partial CABAC decoder.

Each wrong guess had got another rule, and 18 assertions were still expected to fail. A crash during the wait lost up to a GOP. With a GOP of 120 s, an inter frame became a
keyframe after 65 s, the camera was `recording`, and an export had no correct picture.

## Decision

The certain check stays: a missing reference with a jump in time is a gap. Any other jump that is long enough to hide a discard marks the video up to the next keyframe. Intra
refresh is declared.

**Long enough** is the counter's period, or the rest of a GOP as long as the last one plus the counter's value. The strict bound is the counter's value alone, since a keyframe can
be forced at any time. That was rejected on paper: x264's counter is 4 or less at a quarter of all frames, so a camera that sometimes skips four pictures would have most GOPs marked.

| where the mark is kept | result |
| --- | --- |
| An event beside the gap causes | Rejected on paper. A crash between the segment and the event leaves damaged video unmarked, and every timeline would need the event group. |
| A gap over the jump, and a run that starts without a keyframe | Failed earlier: playback resumes at a keyframe after a gap. |
| A flag of each frame in the body | Rejected on paper. Record nodes cannot read bodies, so a timeline would decrypt all video. |
| A flag in the segment header, which ends runs | Chosen. It passes through the spool, imports and repair with the video, and a listing costs no further read. The segmenter cuts where the flag changes. |

Old nodes refuse the flag, so before cluster version 3 an unexplained jump is a gap up to the keyframe, which was the former default.

## The upgrade of intra refresh

No stored fact says which cameras depend on the guess. Reading each camera's last segments for false keyframes would also have declared the cameras with a long GOP.
A camera that was admitted before version 3 and has no declaration therefore keeps two cheap starting points, repeated parameter sets and 65 s without a keyframe. Video from such a
point is unverified, and a warning asks for the field. A new camera defaults to keyframes.

## Results

Six encodings (x264 and x265, with and without B-frames, GOPs of 25, 100 and irregular ones) each had 1,500 random discards and 1,500 random pauses of 8 to 107 frames. One discard that
reached its clip's last GOP, where no later frame can show the gap, is left out.

| of 9,000 | `bb87e2b` | now |
| --- | --- | --- |
| Discards with neither a gap nor a mark | 129 | 0 |
| Pauses that lost frames | 207 | 0 |
| Discards that are marked instead of a gap | | 501 |
| Pauses that are marked | | 7,991 |

A camera that skips 1 to 4 pictures before a fifth of its frames has 3% of its video marked, at a GOP of 50.

## What went wrong

- With B-frames a jump reaches the decode time only after the reorder depth, so the first version left two damaged frames unmarked. The advance of the presentation time shows it at once.
- The decode times at a session's start are estimates. Counting them marked intact video with B-frames.
- A B-frame after the jump is shown before the newest picture, so the jump looked shorter than the 25 frames that it hid. The count is now an upper bound.

## Cost

Users see damaged, marked pictures after such a discard, where a right guess gave a clean gap. A pause of 16 frames or more is marked although nothing is missing.
A keyframe after a jump still waits for the next frame, or for its leading pictures, which avoids false gaps when the frame rate falls.
