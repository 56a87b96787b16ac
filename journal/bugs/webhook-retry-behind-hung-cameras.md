# Cameras whose webhook hung delayed another camera's retry

The API tester, a model, let a receiver hang for 8 cameras and fail twice for a ninth, whose third attempt came after 77 s instead of 0.6 s.
It was a regression of `bugs/webhook-livelock.md`.

- **Cause:** the hung cameras kept the shared retry window at one slot, each held it for 10 s, and the wait had no limit.
- **Fix:** a camera's own history limits its wait: none in the first 25 s of its timeouts, and then twice the excess. After that it sends without a slot.
  The limit is an exponential backoff, which ends the livelock by itself. The window only lets a camera retry earlier.
- **Tried:** a simulated serial receiver with 32 s of work needed 101 s with a grace period of 30 s or a factor of 1, about 90 s with the chosen values, and 85 s with a factor of 4.
- **Failed attempt:** counting the time until now, which made a camera wait because of its own backoff after a 20 s outage.
- **Rejected:** serving the most recently failed camera first, which lets two such cameras starve an older one. A limit that applies only after slow
  deliveries, since a receiver that was paused is overloaded without any.
- **Remaining (`webhook-retry-behind-hung-cameras`):** after a longer outage the hung cameras still delay the retry, within that limit. A receiver that hangs for N cameras
  and an overloaded one both answer nothing, and the second recovers only if N retries take longer than its work for them. So no constant limit serves both.
- **Second fix:** a queue cannot have caused a timeout if the receiver promptly confirmed a later attempt, so such a timeout opens the whole window. With 31 hung
  cameras and another camera's alert every 1, 10 or 60 s, the worst simulated delay fell from 58, 182 and 183 s to 11, 20 and 121 s. A serial receiver never
  answers out of order, and its times are unchanged. `TestHungCamerasDoNotDelayTheRetryOnceTheReceiverAnswersAnother` fails without it.
- **Failed attempts at the rest:** limiting the wait to 10 s passes the expected failure, but four of five serial bursts then keep over 90% of their messages pending.
  Opening the window at every prompt success made a serial receiver up to a third slower.
- **Cost:** in simulation a serial receiver needs 3 to 8 times its minimum time for a burst, instead of 2 to 4.
- **Tests:** `TestHungCamerasDoNotDelayTheRetryAfterAShortOutage` and `TestRetryDelayIsBoundedByTheOutageOfItsOwnCamera` fail without the limit.
  `TestHungCamerasDoNotDelayTheRetryAfterALongOutage` is the expected failure.
