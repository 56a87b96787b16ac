# A drain froze live views for the rest of the GOP

Found by the clients and history testers, both models.

- **Cause:** the relay discarded the new owner's whole GOP if it had already sent its keyframe.
- **Fix:** it continues where the checksum of the new owner's frames equals that of the frames sent, so the decoder's state is the same. That needs
  the new owner to have retained the GOP.
- **Cost:** a CRC of each relayed frame.
- **Test:** `TestNewOwnerContinuesAfterTheLastRelayedFrame`.
