# A lower frame rate stopped analysis until a keyframe

Alerts 11, found by the alerts tester, a model. A camera that went from 10 to 1 frame/s missed every intrusion in the rest of its GOP.

**Cause.** The decoders inferred a loss from an interval above 500 ms.

**Fix.** That inference is deleted. The RTSP session already continues at a keyframe after each real loss.

**Cost.** A camera that drops encoded frames without skipping sequence numbers now gives damaged pictures, which can raise a false alert.

**Tests.** `TestLowerFrameRateIsNoLoss`.
