# A signed-out link worked again a day later

Input 7 and a lead about sign-outs, found by the input tester, a model.

- **Cause:** a sign-out was pruned after 24 hours, but a token's session can create a link of 100 years. Sign-outs could also fill the control state's
  documents.
- **Fix:** such a sign-out stays as long as its token. Sign-outs are limited for each credential and in all. Refusing such links in sessions would
  have left the existing ones exposed.
- **Cost:** the document has a new value. An older gateway honors it and cannot prune it. A sign-out that an older gateway wrote is still pruned after
  a day.
- **Tests:** `TestSignOutOutlastsTheUnlimitedLinksOfItsSession`, `TestSignOutsOfOneUserBlockNoOther`.
