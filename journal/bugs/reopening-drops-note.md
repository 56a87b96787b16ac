# Reopening an open alert dropped its note

**Found by** the clients tester, a model. `alert reopen --note` succeeded and stored nothing if the alert was open, as it is when a colleague has just reopened it.

**Cause.** The gateway stored no update that would leave the state unchanged at `open`.

**Fix.** It stores one that has a note, with the current `reopen_count`, so it undoes nothing.

**Test.** `TestReopeningAnOpenAlertKeepsItsNote`, which failed before.

**Cost.** None.
