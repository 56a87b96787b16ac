# Scrolling text flooded a camera without zones with alerts

A regression of [finding distant people](distant-person-taken-for-text.md), found by the alert tester, a model: up to 28 alerts a minute.

**Cause.** Anything in the margins that traveled was an object, and each word and letter of a ticker travels.

**Fix.** A component that is 2.5 times as wide as high and travels along its rows is a word. It marks those rows for three times as long as it is seen, up
to 5 minutes. Travel wholly inside marked rows does not count. Joining nearby letters into words was rejected, since people who walk in a group look the same.

**Measured.** 36 drawn tickers of 80 s (two texts, two fonts, three sizes, three speeds) raised 1 to 81 alerts each. Now 16 raise none, 14 raise 1 to 8, and 6 raise
13 to 50. Five of those six have a monospaced font, whose words fall into narrow parts.

**Second fix.** That missed every small person within such rows. An upright component now counts once it has not moved with the rows' words for five pictures.
Three flat components that move together on one baseline count as one word; people in single file are upright. On another 36 tickers of 60 s (four fonts, three
sizes, three speeds), the alerts fell from 78 to 39. The same 25 raise none, and three monospaced ones at 100 pixels a second have 27 of the rest.

**Cost.** A [thin](distant-person-taken-for-text.md) person with the text's speed and direction, or a wide and flat group, wholly within such rows is missed. A flat vehicle in the margin marks its rows for a short time too.
Text without a long word still alerts. Undoing the earlier fix would miss every distant person in the margins, which is worse.

**Tests.** `TestScrollingWordsAreTextAndWalkerInOtherRowsIsNot`, `TestScrollingPartsOfWordsAreTextAndPeopleInSingleFileAreNot`; the remainder is expected to fail in `TestMarginWithoutZonesTellsPeopleFromText`.
