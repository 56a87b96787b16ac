# The zone form promised that a save arms every zone

Console 6, found by the console tester, a model. A renamed zone stayed disarmed.

**Cause.** Only a change of shapes ends a disarm. The text was wrong: a rename should not end an operator's disarm.

**Fix.** The form names each disarmed zone, and says whether this draft ends that.

**Test.** `web/e2e/administration.test.ts`: "a renamed zone stays disarmed, as the form says...".

**Cost.** None.
