# Frames that the rate contract dropped had no gap

**Found by** a model, in 4 of 9 runs of `fairness.yaml`: a bursting camera lacked 5 to 8 s between two segments that touched.

**Cause.** While disk space is short, the capture node drops video above the contract. It ended the segmenter's run only if no gap was open yet. Backpressure opens a gap and
leaves the run, because the camera may have buffered everything. The keyframe after the dropped frames then continued that run. `bb87e2b` has the same code.

**Wrong guesses.** A skip of over 32,768 sequence numbers that looks like a resend, and a GOP of one frame that looks like a lower frame rate. The simulator skips one number for each frame.

**Fix.** A dropped frame always ends the run. **Test:** `TestFramesThatAreDroppedAfterBackpressureEndTheRun`.
