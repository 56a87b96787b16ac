# An alert action had another effect

Console 10, found by the console tester, a model. A note on a resolved alert undid a colleague's reopening. After a lost reply and a
reopening, a resolve did nothing.

**Cause.** A note was an ordinary resolve. The console also reused an unconfirmed idempotency key across a reopening.

**Fix.** A note carries the `reopen_count` that its author saw, and the gateway stores it under that count, so the existing order of updates
ranks any later reopening above it. The count is also part of the key's identity.

**Test.** `TestNoteWithReopenCountUndoesNoLaterReopening`, and `web/e2e/alerts.test.ts`: "a note undoes no reopening...".

**Failed attempt.** The count was first a field of the body. The event tester, a model, showed that a gateway of 050efbe refuses
unknown fields, so no note could be added through one. It is now a query parameter.

**Cost.** An older gateway ignores the parameter, so the fault remains behind one until it is upgraded.
