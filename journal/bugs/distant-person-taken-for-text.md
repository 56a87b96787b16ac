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

**Cost.** Such a person alerts about a second later than a larger one. [Scrolling text](scrolling-text-alerts.md) can alert.

**A still person.** Someone who appeared there and never moved by their height stayed text. A character has others beside it or has replaced one, so an upright
component without such strokes is now an object after a second at rest. Of 36 figures of 8x20 pixels drawn into the margins of both clips, 32 alert instead of
none. 48 clocks and counters (three fonts, two sizes, with and without seconds) still raise no alert. Four strips of `campus` in the margins give 88 alerts, as before.

**A lying person.** A flat component now counts likewise if it has no strokes inside and keeps its width. Without those two conditions, a word that scrolled into view alerted.
32 drawn clocks, counters and blinking labels of 8 to 22 pixels raise no alert in 40 s. A solid flat icon that appears in the margin now does.

**Beside text, and with scrolling text.** A solid upright figure of at least 8 pixels' width now counts beside strokes if they lack its color, and within scrolling rows if it is apart from the words.
The options ran on encoded stills of both clips, with 144 clocks and counters, 72 tickers, 48 icons, and 12 figures for each pose.

| option | figures found | scenes with a false detection | kept |
| --- | --- | --- | --- |
| beside text: any solid figure | 0 to 12 | clocks 6 to 21 | no |
| beside text: not white, black or saturated | 0 to 6 | clocks 6 to 18 | no |
| beside text: a color that its neighbors lack | 0 to 8 | unchanged | yes |
| scrolling: any solid figure | 157 to 787 pictures | tickers 32 to 33 | no |
| scrolling: also apart from strokes | 157 to 745 pictures | unchanged | yes |
| crouching: any solid square | 0 to 12 | blinking square icons 0 to 30 of 32 | no |
| crouching: not white, black or saturated | 0 to 6 | blinking square icons 0 to 16 of 32 | no |
| flat icon: white, black or saturated is no person | lying, 12 to 6 | flat icons 16 to 8 | no |

The six clocks that alert with or without these options have a bold font of 18 or 24 pixels, and one upright digit counts as a figure.
A solid upright icon of its own color that appears beside text now alerts, as one apart from text did.

**What remains.** A solid square or flat icon has the cells of a crouching or lying person, and a figure with the text's color those of a bold character. Zones avoid that.

**Tests.** `TestDistantWalkerAtTheTopIsFoundWithoutZones`, `TestWalkerInTheMarginIsFoundAndClockIsNot`, `TestNarrowDigitThatStaysBesideOthersIsText` and `TestStillPersonOfAnotherColorBesideTextIsFound`.
`TestMarginWithoutZonesTellsPeopleFromText`, `TestWalkerWithTheSpeedOfScrollingTextIsFound` and `TestIconOrBoldDigitInTheMarginIsNoObject` have the expected failures.
