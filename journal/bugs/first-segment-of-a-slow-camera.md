# A slow camera's first segment ended too early

**Symptom.** In an emulated run of 6,000 cameras, two cameras of 5 frames/s that moved just after reconnecting had a gap of 102 ms in which no frame was missing.

**Cause.** A segment that no frame ends lasts one estimated interval past its last frame. The estimate starts at 40 ms and grows by a quarter with each frame, so it was 98 ms, not 200, after five frames.

**Fix.** The shorter of the first two intervals raises the estimate at once. One interval does not, because an end that is too late would hide a missing frame.

A unit test has the case. The run was not repeated.
