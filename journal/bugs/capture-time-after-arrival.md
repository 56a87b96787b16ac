# A frame was dated after its arrival, and a time error overflowed

**Found by** the random test `TestTimesIncreaseAndStayInThePastForAnyInput`, in a full CI run. It failed after 61 to 1,088 cases, and after 831 to 2,023 at `9aa24d2`. CI runs 100, so it was also an unreliable test.

**Cause.** The origin is bounded by presentation times, but a frame is dated by its decode time. That is an estimate, and it can lie after the presentation time when reordering begins within a session.
With that fixed, 1 case in about 7,000 had a negative time error: a sender report at the largest 64-bit time overflowed. RTCP cannot carry such a time.

**Fix.** A frame's time is at most its arrival, and a report's time at most the year 2116.

**Tests.** `TestReorderedFrameIsNotDatedAfterItsArrival` and `TestStepToTheMaximumCameraTimeKeepsTheTimeErrorPositive` failed before. The random test then passed 400,000 cases.

**Cost.** None.
