# The motion detector

Detectors are stateless, but background subtraction is not. Sending the picture and its background would take 690 kB a
frame at 640x360. The background therefore stays on the capture node, which sends a 1.8 kB mask. The model costs 0.56 ms
a picture, or 0.003 cores per camera, beside 0.037 to 0.040 for ffmpeg with H.264 and 0.059 with H.265 (100 cameras on a
shared machine). Decoding dominates, so the Go code was not tuned.

ffmpeg gets fragmented MP4 rather than Annex B, whose parser must wait for the next frame and which carries no
timestamps. A test checks that each picture comes out before the next frame goes in.

## What failed

- A gain and offset fitted to the whole picture raised 9 false objects in a test scene at 1.6 times the exposure. The first
  guess was that clipped cells biased the fit. Leaving them out changed nothing: the fit was right (1.593), and the errors
  were cells that straddle a clipped area. The threshold now grows by a quarter of the predicted change.
- Without zones, the simulator's on-screen clock raised alerts (a box of 8 by 4 cells, against a minimum of 29 cells). A
  larger minimum would miss distant people, so only single text lines near the top or bottom are ignored.

# Second version: real footage

The first version was tuned on rendered scenes. On real clips it needed `min_object_area` 0.0003 for a distant walker, took
a shift of 2 pixels for an object, missed 20 of 20 crossings on a drifting camera, and alerted on every train, lamp and headlight.

The whole detector now runs on the capture node. It needs the components there anyway, to learn, and labelling a mask cost
less than sending it. Detect nodes keep the mask reader only for capture nodes of the first release.

Each change with what it did by itself, on clips of 80 s at 5 fps:

| change | effect |
| --- | --- |
| Cells of 2x2 pixels with chroma, shifted by whole cells to follow the camera, compared with the range of 3x3 neighbors | All entries of the drifting clip, with 2 false alerts. Chroma is needed: an orange vest has the floor's luma. |
| Widening that range by a third, and searching further when the near search is poor | Shaking by 5 pixels: 7 false alerts to 0. |
| Texture correlation for small components too | Shadows on hazard tape: 2 false alerts to 0. |
| No learning inside the previous picture's objects | A train with the pavement's color left ghosts: 2 false alerts to 0. |
| A static object keeps its whole area, and a train its low parts | A waiting train at night: 22 false alerts to 2. |
| Dropping thin lines | The edge of a failed lamp: 1 to 0. |
| Two samples in the zone for an object that is already tracked, not three | The slowest entry: 0.9 s to 0.5 s of capture time. |

What failed:

- **Explaining a small component by a local shift.** It did not remove the shadows that it was meant for.
- **Telling lighting by a soft outline.** A beam over tiles of different brightness has a sharp outline wherever the tiles do.
  What separates them is whether the outline is an edge that the background lacks: 0 of it for the beam, over 0.8 for a person.
- **Gain about luma 0.** Video black is 16, so one lamp gave grass and white paper different gains.
- **Requiring movement** would silence litter, and also a figure that appears and stands. Litter alerts once and hides nothing.

A person in front of high-contrast stripes breaks into parts, which can alert separately. A person wholly in front of a moving
train is not separable by subtraction. The model has neither problem.

# Third version: the fallback of a model

`motion` is no longer the default where a model is. Each rule for trains and stripes was switched off in turn. None changed a score on real footage: 36 of 36
entries with 4 false alerts, 9 of 221 missed with 90 false alerts, and 6 of 72 crossings missed, also with all six off. The clips have no waiting train with a person
before it, so the rendered scenes of the unit tests decide.

| rule | lines | without it | decision |
| --- | --- | --- | --- |
| Joining parts across stripes | 39 | A second alert for one person | Deleted |
| A covered train keeps its appearance | 53 | A missed person | Kept |
| Edges of a creeping train | 94 | A missed person, and false alerts | Kept |
| A train's appearance as it stops | 92 | A missed person | Kept |
| Still objects before a moving train, or on top of a static one | 102 | A missed person | Kept |
| On-screen text without zones | 275 | Not scored: a camera with a clock alerts until someone draws `ignore_regions` | Kept |

Stored cameras keep `motion` through an upgrade, so deleting the others would make them miss people or alert on their clock without any action by their owner.
A camera with a model transfers no background: only the small reference view of `blindness` follows it.

Two rules were added, for causes that are not objects:

- **Rain.** Streaks of 2 pixels chained into tracks, with two false alerts a second. A morphological opening removes them, but also people under 6 pixels wide, so
  it applies only to a picture with six streaks. Thin components alone were not enough evidence: the edges of a creeping train counted, and its test lost the person. A
  streak must also be brighter than the background and new in that picture.
- **Infrared.** A switch changes each material differently. The background restarts when exactly one of it and the picture is gray.

`motion` and the model share `detector/change`, which decides which frames are decoded. `motion` keeps its own subtraction at 2x2 pixels with chroma, because it
needs whole objects and costs about ten times as much.

# Can it be the model's gate, or be smaller?

**One change detector.** With the gate's regions as its objects, and the same tracker, `motion` misses 26 of 221 entries for 10, and raises 1,137 false alerts for 91 (offline). A gate's reference follows every change, so
a person is two regions, where they were and where they are. In the other direction, `motion`'s subtraction costs 8.8 ms a camera-second for the gate's 0.8, a fifth of a typical camera. So there is one gate, for decoding, crops and search,
and `motion` is a classifier behind it.

**Deletion.** Each of 27 rules and transfers was switched off in turn, and scored by the rendered scenes. 24 of them prevent a missed person or a false alert there, among them every transfer of the background. The other three went
on to the real clips:

| rule | without it | decision |
| --- | --- | --- |
| An object before a stopped train needs a new outline | No score changes | Deleted |
| Thin lines are no objects | One more false alert | Kept |
| A stopped train's appearance is dropped when it moves on | No score changes, but no scene has two trains stop | Kept: it frees state, and the next train would get the last one's appearance |

The design review's 1,200 lines go only with its product decision, that a `motion` camera may miss people before trains and after a failover. I did not make it, because stored cameras keep `motion` through an upgrade.

# Scoring the rules on real people

The rendered scenes that had kept 24 rules were each written for their rule, so they could not judge it. The benchmark now has four scenes in which a train brakes, waits, creeps and leaves behind the real people of `campus`, with
140 entries. The rows are offline runs at 5 samples/s, with one rule off. No row changes the 10 of 221, 12 of 163, 5 of 72 and 4 of 36 misses of the other scenes, or their 99 false alerts.

| rule that is off | missed of 140 | false | decision |
| --- | --- | --- | --- |
| None | 58 | 59 | |
| A covered train keeps its appearance | 58 | 59 | Deleted |
| A train's appearance as it stops, and dropping it when it moves on | 57 | 57 | Deleted |
| Still objects before a moving train | 58 | 59 | Deleted |
| Edges of a creeping train | 59 | 86 | Kept |
| Legs below a train | 63 | 55 | Kept |
| Limbs and trim of a static object | 59 | 61 | Kept |
| Someone who appears on top of a static object | 58 | 59 | Kept: people appear at once only at one sample a second, which these runs lack |
| The three deleted together | 57 | 57 | |

`motion` misses two fifths of these people with or without the rules. They fixed drawn cases and suggested a guarantee that real video does not have, so the known issues now say to use a model.

**Transfers.** The analyzer was replaced every 13 s, as by a move, and given each source in turn. The copy is 3 s old. Columns are the 384 entries of the other scenes.

| source | missed | false | decision |
| --- | --- | --- | --- |
| No move | 22 | 99 | |
| Nothing | 19 | 167 | |
| A live predecessor's patches | 21 | 157 | Kept: the simulator's still intruder needs them in a planned move |
| ... with its absorbed objects | 21 | 157 | Deleted |
| The stored copy | 22 | 124 | Kept |
| ... fitted to other lighting | 22 | 124 | Deleted |
| That fit alone, as for a former owner that starts late | 20 | 133 | Deleted; that copy is imported like any other |

The fewer misses without a background are ghosts that happen to overlap a person. These clips last 80 s and have nobody who stays still, so they cannot show what the deleted transfers were for: a still person after both a crash and a change of lighting, or one who has alerted,
lain still for 5 minutes and is then moved to another node before a re-arming. Both are now limits of `motion`. The saved file stays, because a model's camera keeps its reference view in it.

The text rules stay. Without zones they are all that keeps a camera's clock from alerting under default settings.
