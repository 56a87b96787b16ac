# An alert was repeated on the next page

The audit's rolling upgrade from `62b128f` (seed 20312) found it: five alert lists had one ID twice.

Two analyzers of that release can store one ID with different times, and members keep different versions until they have exchanged them. A page had only the
first version, but the next page began after that version's key, and so with the second. That cause is from the code; the audit does not record page limits.

A page now omits the event that its cursor names. `TestPageOmitsAnotherVersionOfThePreviousPagesLastEvent` fails without that. It costs nothing.
A repeat remains possible where another event lies between the two versions, which are some tens of milliseconds apart, and the page ends at it.
That is the expected failure `first-release-upgrade`. A cursor would have to carry the IDs near its end; omitting them by a second read could hide an alert that no page has listed.
