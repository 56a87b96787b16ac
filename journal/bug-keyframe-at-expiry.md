# Expiry deleted the keyframe of unexpired video

The second history tester, a model, saw it twice with a retention of 45 s.

**Symptom.** Up to one GOP after the expiry time could not be exported.

**Cause.** A volume was deleted as soon as its own video had expired, although the next volume's first frames depended on it.

**Fix.** A node deletes a minute later, or 0.2% of the retention if that is less, so that the space stays within admission's margin.

**Open.** A GOP above 0.2% of the retention is still affected. An exact rule needs the keyframes of each extent, which are not in memory.

**Cost.** Up to a minute more of stored video.

**Test.** `TestExpiryKeepsTheKeyframeOfUnexpiredVideo`.
