# False statements about tokens

Console 19 and 23, found by the console tester, a model. The deletion of a user claimed to end the tokens that the user had created for
others. The list showed access that a token had lost.

**Cause.** The text contradicted the intended rule, and the list had only the stored grant.

**Fix.** The dialog names the tokens that remain. Tokens have `current_access`, from the function that authenticates them; the console and
`faircam token list` show it.

**Test.** `web/e2e/administration.test.ts`: "tokens show their current access...".

**Cost.** One reply field.
