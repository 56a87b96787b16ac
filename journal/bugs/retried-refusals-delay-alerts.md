# Retried refusals delayed new alerts

**Found by** the connectors developer, a model, by reading.

**Cause.** `output retry` appended a page of old messages to their cameras' queues, so a new alert waited for all of its camera's.

**Fix.** A new event is inserted before the refusals that wait, and so waits for at most one. They do not count toward the backlog that makes it a refusal itself.
Queuing one refusal at a time was rejected unbuilt: an empty queue forgets how long its camera has failed, so each would take another minute to be refused.

**Cost.** An update can arrive before its retried alert, as it already could before the retry.

**Test.** `TestRetriedRefusalsNeitherDelayNorDisplaceNewAlerts` fails without either part.
