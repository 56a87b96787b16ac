# The model on crops

**Problem.** The model saw each changed picture whole, reduced from 640 to 416 pixels. That was half of a typical camera's CPU, and a person of
20 pixels became one of 13. The old benchmark hid this: its 36 entries are all large and clear.

**How it is scored.** `TestRecall` in `test/footage` has 221 first entries into 74 zones of 16 scenes, which are model-labelled, and 72
composited crossings with exact labels (20 to 60 pixels, 0.1 to 3 heights a second, opacity 1 or 0.4). Another 163 entries and 36 crossings were
not looked at until the parameters were fixed. An earlier study used other zones on the same clips, and had 17 of 217, 35 of 72 and 12 false
alerts for the old design; the first row shows that the two sets are about as hard. The rows below are offline runs of the product's packages at
5 samples/s. Cost is model input, in pictures of 416x256 a second, on the typical scene.

| design | missed of 221 | missed of 72 | false | cost |
| --- | --- | --- | --- | --- |
| Whole picture, every sample | 18 | 37 | 13 | 5 (about 2.5 with the old gate) |
| `motion` | 9 | 6 | 90 | |
| First crops: margin 32, three runs a change, confidence 0.35 everywhere | 13 | 2 | 33 | 1.49 |
| ... with the difference from the background amplified | 2 | 2 | 39 | 1.49 |
| ... 0.35 only where the picture changed, otherwise 0.5; two runs | 2 | 2 | 19 | 1.33 |
| ... not if over a quarter changed; one run if it finds someone; threshold 6 | 2 | 2 | 12 | 1.28 |
| **Final:** margin 16, native scale up to 96 pixels | 2 | 1 | 10 | 0.60 |
| Final without the amplification | 10 | 1 | 8 | 0.60 |
| Final without stretched contrast | 3 | 2 | 8 | 0.60 |
| Final with 0.5 everywhere | 3 | 2 | 8 | 0.60 |
| Final at 1 sample/s | 9 | 16 | 3 | 0.29 |
| Final on the held-out part | 6 of 163 | 0 of 36 | 1 | |

Five of the six held-out misses are one labelled entry, which `motion` also misses in every scene. About half of the false alerts are a real person at the
frame's edge whom the labels lack, and the rest are two signs.

## Combining `motion` with the model

The model misses faint people that `motion` finds. The study alerted on either, which missed 5 of 217 and kept all of `motion`'s false alerts. Here
the two kinds of evidence meet before the decision, in two ways:

- **The model's input has the background subtracted in.** A crop becomes `background + gain * (crop - background)`, with a gain of up to 3 that
  brings the change's peak to 85 levels. The background is the median of three pictures that are 2 s apart, computed only inside the crop. A strong
  change gets a gain of 1. The faint scene is a blend with the background, which this inverts exactly, so it flatters the method; fog and dark clothes
  have not been tested.
- **A change lowers the threshold.** Nearly every false alert at 0.35 was a sign that never moves. A camera's own `min_confidence` is not lowered.

## A change stays pending until a result covers it

The prototype advanced its reference when it planned a mosaic. If that picture was then superseded, shed or over budget, its change was
gone. That is the likely cause of its 9 late alerts in 576, with the skips of keyframes that `two-tiers.md` describes; it was not reproduced, because this
design has neither. The planner now clears a change only when a result's crops contain it.

## The budget

The prototype capped each camera at one picture a second. That saves little on a typical scene (0.56 to 0.46), and on an idle cluster it would
drop a runner in front of a train. So there is no cap. DRR charges a mosaic by its pixels, and under overload a camera's share is spent in pixels, so small
crops keep 5 samples/s while a camera with a train falls to its guaranteed sample.

## What failed, and wrong guesses

- Crops of 32 pixels' width saved 11% and raised false alerts from 12 to 19: the model takes a part of anything for a person.
- Skipping the loop filter scored the same within noise and would save about 5% of the total. It is not used, because snapshots would be blocky.
- The study measured a margin of 32 pixels as better than 4. A margin of 16 scores the same at 57% of the pixels.
- The first amplification measured its peak over the whole crop, with copies of all three backgrounds, and was 4 to 6% of all CPU. Reading only
  the changed regions was fast, but drew the negative of someone who had stood nearby, and the model found it: 4 more false alerts. The whole crop is now read when the changes are faint.
- The zones' crop had room for the tallest person so far, so a camera's first large person in a small zone was cut and discarded. No scene has that; reading the code found it. Making room
  for any upright change moved the crops, and a sign then passed 0.5 in five scenes: the count of false alerts depends on such accidents. An object under 0.7 that appears without a change
  now needs a second crop. With these three changes the last design has 2, 1 and 9, and the held-out part 6, 0 and 2. They were made after the held-out part had been scored once.
- I expected batches to be the next gain in the model. The profile showed reordering between layers instead: ONNX Runtime fuses `x*sigmoid(x)` into
  an operator that cannot use the blocked layout. Disabling that fusion gives 0.82 ms for 0.98 (64x96), 1.72 for 2.24 (128x128) and 8.7 for 11.2 (416x256).
  A small crop now costs 1.6 times as much a pixel as a whole picture, which bounds what packing several cameras could gain. They rarely wait together
  unless the node is saturated, and then the inputs are large.
- The study found OpenVINO no faster, and INT8 20% faster with 29 misses for 17.

A model with a fixed input size, and a detect node of `bb87e2b`, still get whole pictures: the reply says which a node takes.

## A person and a lamp post

At 24.4 s of `campus.mp4` a person passes behind a lamp post. In that one sample the model returns person, sign and post as a single box of twice the height, with a score
of 0.65, and the post's base is in the zone. That gave six false alerts in `TestScore`. A doubtful box that suddenly grows that much now needs a second result, which
leaves the missed entries unchanged.

## A person who fills the crop

The first run of `scenarios/model.yaml` missed 5 of 48 intrusions, with no fault active for two of them. The simulated intruder appears at once and stands still. Two of its eight drawings scored 0 and 0.27 in their crop
of 64x96, and 0.73 and 0.84 in the whole picture. The second examination of a change used the same crop, so it gave the same result. Real clips had hidden that, because their people move.

| second crop's margin | those two drawings | missed of 221; of 163 held out | false | cost, typical |
| --- | --- | --- | --- | --- |
| 12 pixels, as the first | 0, 0.27 | 3; 7 | 11 | 0.64 |
| **Half the height** | 0.49, 0.62 | 2; 7 | 11 | 0.63 |
| The height | 0.76, 0.72 | 2; 9 | 11 | 0.69 |

These are offline runs. The scenario then found all 359 intrusions of 150 cameras. The held-out column was visible when I chose.
