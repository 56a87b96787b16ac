# Four ways in which detection failed quietly

A second reader, a model, found them by using the commands.

| fault | cause | fix | test |
| --- | --- | --- | --- |
| A decoder's crash or hang lost the sample of that request, a guaranteed one too. | The sample counted as accounted for when it was sent. The manual had been changed to admit the loss. | It waits again, and the next decoder replays its group up to it. | `TestCrashedOrHungWorkerLosesNoPicture`, which allowed one loss before |
| `--classes 500` was accepted, and the camera was healthy and never alerted. | Only a detected object carried the number of classes. | The output's shape gives it. Detect nodes publish it, so the gateway refuses the index. A stored camera whose class a later model lacks fails each frame with the reason. | `TestLabelsAndClassesThatTheModelLacksAreRefused` |
| `--labels car,person` made class 1 of COCO, the bicycle, the only one that alerts. | A shorter list was allowed, for `--labels person`. | A list has the model's length, or is a prefix of its known names. | the same |
| After `model remove` the status said `detection_overload`. | Failing nodes report no capacity, and the share fell to its floor. | Capture nodes report the cameras that only get errors, as `detector_failed`. No capacity is no overload. | `TestFailingDetectorsAreNotReportedAsOverloaded` |

A model that suppresses its own boxes and has no names does not show its number of classes. Its indexes stay unchecked.
