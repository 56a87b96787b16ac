# A custom `yolov10` model's people never alerted

Found by the clients tester, a model, with a server whose model has `person` as class 1.

**Cause.** That output does not show its number of classes, and the format's name was taken to mean COCO's. Only class 0 alerted, whereas the manual promises every class
when the names are unknown.

**Fix.** `yolov10` and `yolo26` are now the same as `yolo-nms`.

**Cost.** A COCO model on a server alerts on trains and benches until `--inference-labels person` or a camera's `classes` is set.

**Tests.** `TestEveryClassOfAModelWithoutLabelsOrClassCountAlerts`. The `yolov10` case of the format test now expects the object `class 0`.
