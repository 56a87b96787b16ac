# A retry queue for outputs

## Problem

Each camera had one ordered queue, so a message that kept failing blocked the camera's later alerts. To free the queue, the dispatcher set the message aside as a refusal
once it had inferred that the receiver worked and only this message failed. The inference used two success clocks, three kinds of errors and the overlap of attempts, and it was wrong both ways:
a quiet output stayed blocked until the event expired, and a receiver that shed load had its backlog refused. Health events needed a dependency graph to keep their order between queues.

## Decision

Nothing is inferred. A failed message moves to its camera's list of retries, and no first attempt waits for a retry. A message that is undelivered after a minute is written to a queue in the event group,
which releases the output's cursor. Only three replies of 400, 413 or 422 make a refusal.

Users lose the order of a camera's messages once an attempt fails or takes over 1 s, and must compare `timestamp`.

| question | options | choice |
| --- | --- | --- |
| Where failed messages wait | In memory behind the cursor: one message pins it, and 32,768 stop the output. On the gateway's disk: lost with the gateway. | The event group, as entries like refusals under another list ID, so record nodes need no change. |
| How an entry leaves a set that only grows | A second event for each delivery doubles the writes and needs a join. | A start time in the output's progress, beside the cursor. An entry that still fails after an hour is appended again. A takeover repeats up to an hour of retried messages. |
| A message that hangs | One attempt in flight for each camera delays the next alert by 10 s. | The next attempt starts after 1 s. |
| `Retry-After` | For the whole output: a receiver that limits one camera would stop all, against the target of 1 s for the others. | For its camera, as before. The other gateways now copy the delays in their poll. |
| An end for a message that always fails | A refusal after a fixed time turns a long outage into work for an operator. | None. `output dismiss --retries` gives it up. |

## Wrong guesses

- **1,024 entries in memory, each for 10 minutes.** The stored queue is one FIFO, so the 9,300 entries of 31 cameras that always hang kept another camera's retry waiting for 1 h 26 min
  on the virtual clock. The test of that bound caught it. With 32,768 entries in the dispatcher, where cameras take turns, the former bound holds. Beyond that many, retries wait in order, and new alerts still do not.
- **Deleting the congestion window of retries.** A receiver that hangs for some cameras and a serial one whose queue is longer than the timeout give the same replies, and the second needs fewer than
  10 s divided by its service time in flight. So the window stays, and so does `webhook-retry-behind-hung-cameras`. It now delays only retries.
- When a `Retry-After` ended, a camera's new message and its retry started together: 5 attempts in 25 s instead of 3. Retries now wait one more second.

## Cost

A burst at a serial receiver that also processes abandoned requests, on the virtual clock, one run each:

| cameras, messages each, service time | the work | before | now |
| --- | --- | --- | --- |
| 40, 2, 0.4 s | 32 s | 90 s | 97 s |
| 40, 20, 0.9 s | 12 min | 60 min | 64 min |
| 500, 2, 0.4 s | 6.7 min | 29 min | 34 min |
| 20, 3, 3 s | 3 min | 20 min | 23 min |
| 100, 2, 0.4 s, behind a proxy with a timeout of 3 s | 80 s | 9.9 min | 10.3 min |

Up to 128 requests are in flight instead of 64. A receiver that stays down causes one write for each message, and at most nine more a second.
