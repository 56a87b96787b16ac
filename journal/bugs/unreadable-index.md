# An unreadable index file left one usable copy without an alarm

ID: storage 6. The storage tester, a model, found it.

**Symptom.** One sector of an index file returned EIO. The status stayed healthy, nothing was repaired, and the other holder's crash made the video unreadable.

**Cause.** The index was rebuilt only when it was missing or corrupt. Any other error was returned to the reader, or dropped by the scrubber, and the inventory
still counted the extent.

**Fix.** Every error but cancellation and overload starts a rebuild. If that fails too, the extent leaves the inventory and corruption is reported. A failed scan is
repeated at most once a minute.

**Cost.** None measured.

**Tests.** `TestUnreadableIndexIsRebuiltFromItsVolume`, `TestScrubberDiscountsAnExtentWhoseIndexCannotBeRebuilt`.
