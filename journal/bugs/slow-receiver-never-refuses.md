# At a slow receiver, one failing message stopped its camera's alerts

Found by the clients tester, a model. With replies of 1.2 s and one message that got 500, none of that camera's 23 alerts arrived, and there was no refusal to dismiss.

- **Cause:** only successes within 1 s proved that the receiver works.
- **Fix:** for a failing message, any success does. The limit on a slow camera's backlog still needs prompt ones.
- **Failed attempt:** counting every failure that way refused about 50 of 1,000 messages at an overloaded serial receiver. A timeout, 502 or 504 therefore counts only if the receiver has confirmed an attempt that began a second later.
- **Cost:** 502 and 504 have another error text. What remains is in `bugs/failing-message-blocks-camera.md`.
- **Test:** `TestFailingMessageBecomesARefusalAtASlowReceiver`.

**A further regression,** found by the last tester, a model. A receiver that had shed a backlog for over a minute restarted for 10 s. Those failures overlapped no other attempt, so half of the backlog became refusals.
A slow receiver's failure now counts only if the camera's previous attempt failed in the same way and the receiver confirmed another message in between. A failing message is refused one delivery later.
The case with restarts in `TestBacklogOfASlowReceiverThatShedsLoadIsNotRefused` had 567 refusals without that.
