# Covered, defocused and frozen cameras were healthy

Alerts 7, found by the alerts tester, a model. The view that a new owner accepted is part of J37. On-screen text hid a blur, and made a
covered lens `turned_away`, which a rename then accepted. A frozen picture at 256 kbit/s was never found.

**Cause.** The text's edges counted as detail and dominated the sharpness. Encoding noise counted as change. Each lane learned its own
reference view.

**Fix.** Detail and sharpness are also measured without the quarter of the tiles that has the most contrast, relative to the reference. A
rename forgets only the direction. A new lane inherits the reference. A picture that equals one of its last ten renditions is unchanged.

Measuring pixel edges in the remaining tiles failed: it missed a blur with sensor noise, and raised `defocused` at 15% brightness. The
cells' second differences give 1.15 to 1.5 on both clips at any brightness, and 0.2 to 0.58 for blurs of 12 and 25 pixels.

A second tester, a model, found blurs of 40 and 60 pixels healthy. Their detail of 1.2 to 1.9 was too much for `covered`, and below the 2 from
which sharpness was judged. Both tests now meet at 1. Sharp scenes at 15% brightness still measure 1.3 or more, and those blurs at most 0.46.

The frozen case is only partly fixed. With constant-bitrate x264 the renditions of `campus` never repeat: at 256 kbit/s, 137 to 983 cells
change between keyframes by up to 7 levels, against about 1,350 cells and 8 levels for a live still picture, and 50 to 100 cells for a live
one at 1 Mbit/s. Permitting a share of changed cells, as proposed, would report every empty tunnel as frozen.

The renditions caused a regression, which the second tester found: an empty scene with a blinking red lamp was `frozen`. A change that is
concentrated in under 1% of the cells now discards them. A wider change of under 32 levels that repeats exactly is still taken for an encoder's.

**Cost.** Up to 144 kB for each camera, instead of 58. With text, a flipped `hazard-line` is still missed.

**Failed attempt for a slight blur behind text.** `cff0f7d` also measured the sharpness of pixel edges between the text margins, and found blurs of 3 and 4 pixels in both clips. A tester, a model, then
showed that it called healthy cameras `defocused` while a blurred train filled the center, in both clips. It is undone. `TestSlightBlurBehindTextIsRecognized` is the expected failure, and
`TestBlurredTrainBetweenTheMarginsIsHealthy` shows the regression.

**Failed attempt for a turn behind text** (`frozen-picture-unrecognized`). Each edge map was capped at its upper quartile before the correlation. With a line of text,
four flips of the two clips then gave 0.35, -0.02, 0.41 and 0.34 instead of 0.50, 0.17, 0.80 and 0.68, so the same three stayed above the limit of 0.3. A drawn train
across `campus` fell from 0.49 to 0.29 without text, so no limit separates the two. `TestTurnBehindTextIsRecognized` is the expected failure.

**Tests.** `TestCauseBeginsAfterDelayAndEnds`, `TestBlinkingLampIsNotFrozen`, `TestNewLaneAcceptsNoTurnedAwayView`.
