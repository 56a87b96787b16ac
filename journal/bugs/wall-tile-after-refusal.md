# A wall tile never played after a refused subscription

**Found by** the clients tester, a model. A camera was added while the wall's gateway was cut off from control. Its tile showed the 503 until a reload.

**Cause.** The console took every 503 on the live socket for a stall of an open subscription, and subscribed again only after other statuses. A refusal can be a 503 too.

**Fix.** The gateway sets `is_open` on an error exactly when it still has the stream, and the console subscribes again after any other.

**Test.** `web/src/live/live-socket.test.ts`, whose case of a plain 503 expects the opposite of before, and `TestLiveSocketFollowsAFailover` for the field. The tester's script passes.

**Cost.** A new optional field. With an earlier gateway, a stalled stream is subscribed again every few seconds.
