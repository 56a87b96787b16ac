# A restarted publisher could start below its consumers' cursors

Found from the source by the developer who fixed input 1, a model.

- **Cause:** positions are times. They increased within a process, but the next one started from its clock, which may have been corrected by an hour.
- **Fix:** a publisher saves its position every 10 s and starts above it. A lead of over a day is ignored, since it would otherwise last for years.
- **Cost:** one small fsynced write every 10 s on capture nodes and gateways.
- **Test:** `TestPositionsIncreaseAcrossARestartWithAnEarlierClock`.
