# A busy receiver's backlog became refusals

Found by the outputs tester, a model. A receiver needed 1.5 s for a message and answered 503 to concurrent requests. After its outage of 40 s, 42 of 100 alerts became refusals. In a similar run, `050efbe` delivered all.

- **Cause:** since `bugs/slow-receiver-never-refuses.md`, slow successes prove that the receiver works. A camera with a backlog takes the free slot at once, so the others fail for a minute through no fault of their messages.
- **Fix:** at a slow receiver, a failure proves nothing about its message if another attempt was in flight during it and it came within 1 s or had status 429 or 503. The rule only removes refusals, and none that `050efbe` made.
- **Rejected:** excusing only 429 and 503 misses receivers that shed with 500 or a reset. Excusing every concurrent failure never refuses a slow 500 on a busy output.
- **Cost:** 429 and 503 have a longer error text. See also `bugs/failing-message-blocks-camera.md`.
- **Open:** a receiver that needs under 1 s has the same flaw, through the older rule. Concurrent attempts are normal there, so the exception would keep failing messages from becoming refusals on any busy output. No other fix was tried.
- **Tests:** `TestBacklogOfASlowReceiverThatShedsLoadIsNotRefused`, and the expected failure `TestBacklogOfAPromptReceiverThatShedsLoadIsNotRefused`.
