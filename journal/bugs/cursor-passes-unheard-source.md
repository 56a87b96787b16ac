# A resumed cursor passed a publisher that the gateway had never heard

Connectors 1 and history 3, found by the connectors and history testers, both models.

- **Symptom:** after a gateway restart during a capture partition, 12 of 36 stored alerts reached no webhook and no resumed feed.
- **Cause:** a new feed replayed up to its own start time once, and then moved every cursor there. The publisher stored its events later.
- **Fix:** a resumed subscription has a pending range for each source that has not confirmed storage through the end of the replay. The range caps
  every outgoing cursor, so it survives another restart. One poll for all subscriptions reads the ranges until the source confirms or is retired.
- **The same mistake:** a source that the view learns later gets a range too. Without control, backfill also reads publishers that the view lacks.
  Gap events carry their site, since a gateway that lacked the camera filtered them out for good.
- **Rejected:** a poll for each subscription, because one dead capture node would cost a read for every consumer.
- **Cost:** two reads a second for each gateway while a range is open, 14 cursor characters for each range, and the site's name in each gap event.
- **Tests:** `TestResumedCursorDoesNotPassUnheardSource`, `TestEventsOfSourceThatTheViewLacksAreDelivered`.
