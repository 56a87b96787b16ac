# A change of a user's sites or role was missed

Console 2, found by the console tester, a model. Alerts raised while a user briefly lacked a site stayed absent until a reload, and a
lasting change took up to a minute.

**Cause.** The feed changed its filter silently, and the console compared sessions once a minute.

**Fix.** The feed's `state` event names its filter. On a change the console applies the role, deletes the alerts of other sites and reloads
the list. It no longer reloads the page, which discarded alerts that it might be unable to read again.

**Test.** `web/e2e/alerts.test.ts`: "a change of sites or role applies at once...".

**Cost.** Four list requests for each change.
