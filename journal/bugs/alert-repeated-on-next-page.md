# An alert was repeated on the next page

The audit's rolling upgrade from `62b128f` (seed 20312) found it: five alert lists had one ID twice.

Two analyzers of that release can store one ID with different times, and members keep different versions until they have exchanged them. A page had only the
first version, but the next page began after that version's key, and so with the second. That cause is from the code; the audit does not record page limits.

A page now omits the event that its cursor names. `TestPageOmitsAnotherVersionOfThePreviousPagesLastEvent` fails without that. It costs nothing.
That left a repeat where another event lies between the two versions, which are some tens of milliseconds apart. A cursor now also has hashes of the last 32 listed alerts
without an origin, which only that release writes (`TestPageOmitsAnotherVersionOfAnyEventOfThePreviousPage`). Such a cursor is up to 740 bytes longer. Omitting them by a second
read instead could have hidden an alert that no page has listed.
