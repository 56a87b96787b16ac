# A frame rate that fell at a keyframe had a false gap

**Found by** a model, in a test. From 25 to 5 frames/s, the first long interval was listed as `camera_stalled`.

**Cause.** A long interval before a keyframe is also how a discard looks, and the verdict was given at once.

**Options.** A complete preceding GOP does not exclude a loss: a full queue refuses the large keyframe first, and the camera then forces another.

**Fix.** The recording holds that keyframe until the next frame. If its interval is as long, the rate has fallen.

**Cost.** The keyframe after a jump is delayed by one frame. If the session ends first, the gap is listed.

**Tests.** `TestFrameRateDropAtAKeyframeIsNoLoss`.
