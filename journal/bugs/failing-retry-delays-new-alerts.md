# A retried refusal that still failed delayed new alerts by a minute

Found by the clients tester, a model: after `output retry`, 17 of 20 new alerts of the camera were stale.

- **Cause:** new events passed the waiting refusals, but not the one at the head of the queue, which was repeated for a minute.
- **Fix:** once it has failed and a new event waits, it becomes a refusal again. Queuing it again instead would never end, because the camera's successes restart its minute.
- **Cost:** a refusal whose retry meets a short outage and a new event needs another `output retry`.
- **Test:** `TestRetriedRefusalThatStillFailsDelaysNoNewAlert`.
