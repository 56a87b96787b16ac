# A search matched other cameras

Console 11, found by the console tester, a model. "Depot Gate A" listed Gate B, so "Resolve all" included it. A row's own title found
nothing.

**Cause.** Each word could match anywhere, in any order, and the title's separator counted as a word.

**Fix.** Words match the starts of words, in order, from any field on. A number or a single letter must directly follow the word before it.

**Test.** `web/src/lib/search.test.ts`.

**Cost.** "Central 1" no longer finds "Central Platform 1".
