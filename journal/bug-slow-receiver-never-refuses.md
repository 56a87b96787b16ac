# At a slow receiver, one failing message stopped its camera's alerts

Found by the clients tester, a model. With replies of 1.2 s and one message that got 500, none of that camera's 23 alerts arrived, and there was no refusal to dismiss.

- **Cause:** only successes within 1 s proved that the receiver works.
- **Fix:** for a failing message, any success does. The limit on a slow camera's backlog still needs prompt ones.
- **Failed attempt:** counting every failure that way refused about 50 of 1,000 messages at an overloaded serial receiver. A timeout, 502 or 504 therefore counts only if the receiver has confirmed an attempt that began a second later.
- **Cost:** 502 and 504 have another error text. What remains is in `bug-failing-message-blocks-camera.md`.
- **Test:** `TestFailingMessageBecomesARefusalAtASlowReceiver`.
