# Heavy packet loss turned loss detection off (video 4)

**Found by** the video tester, a model. At 50% loss, up to 212 of 1,000 frames were missing or corrupt in no gap.

**Cause.** Any frequent irregularity counted as a camera that does not number its packets.

**Fix.** Only what no loss explains counts: repeated, backward, very distant or evenly spaced numbers. After 32 consecutive packets, every forward
skip is a loss.

**Cost.** A camera whose numbers skip by small, varying amounts without a loss is no longer recorded.

**Tests.** `TestHeavyPacketLossIsNeverIgnored`.

**After a second test.** A plausible skip first counted even among random numbers, which gave such cameras false gaps.
