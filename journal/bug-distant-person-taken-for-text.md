# A distant person was taken for on-screen text

A lead of the alerts tester, a model, from reading. Without zones, `motion` discarded every object under 7% of the frame's height in its top or
bottom 12%, which is where the far end of a platform is.

**Cause.** Size and position alone defined text.

**Fix.** Such a component is withheld only until it has traveled: by its height, in similar steps, with both edges moving and its origin vacated.
An object that was larger or elsewhere before stays one.

The first version counted three advances of any length. A 10 Hz frame counter then alerted once in 400 s, because a carry jumps to the next digit.
Requiring a vacated origin did not remove that alert; limiting one step to two fifths of the distance did.

**Measured.** Six drawn clocks (16 to 24 pixels; proportional, boxed, with milliseconds) of 400 s each raise no alert at 5 and 2 fps. Two strips of
`campus` at a third of its size give 23 and 31 alerts at the top, 24 and 30 mirrored at the bottom, and 27 and 35 in the middle of the frame.

**Cost.** Such a person alerts about a second later than a larger one. [Scrolling text](bug-scrolling-text-alerts.md) can alert.

**A still person.** Someone who appeared there and never moved by their height stayed text. A character has others beside it or has replaced one, so an upright
component without such strokes is now an object after a second at rest. Of 36 figures of 8x20 pixels drawn into the margins of both clips, 32 alert instead of
none. 48 clocks and counters (three fonts, two sizes, with and without seconds) still raise no alert. Four strips of `campus` in the margins give 88 alerts, as before.

**A lying person.** A flat component now counts likewise if it has no strokes inside and keeps its width. Without those two conditions, a word that scrolled into view alerted.
32 drawn clocks, counters and blinking labels of 8 to 22 pixels raise no alert in 40 s. A solid flat icon that appears in the margin now does.

**What remains.** A square shape, or one beside high-contrast detail, looks like a changed character. Zones avoid that.

**Tests.** `TestDistantWalkerAtTheTopIsFoundWithoutZones`, `TestWalkerInTheMarginIsFoundAndClockIsNot`, `TestNarrowDigitThatStaysBesideOthersIsText`, and
`TestMarginWithoutZonesTellsPeopleFromText`, in which the person beside a clock is an expected failure.
