# A double click confirmed a deletion

Console 33, found by the console tester, a model. The confirmation opened under the second click on Save.

**Cause.** Nothing distinguished the two clicks.

**Fix.** A dialog's submit button ignores a click whose count is above 1.

**Test.** `web/e2e/administration.test.ts`: "the second click of a double click confirms no deletion".

**Cost.** None.
