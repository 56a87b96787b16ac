# Expiry deleted the keyframe of unexpired video

The second history tester, a model, saw it twice with a retention of 45 s.

**Symptom.** Up to one GOP after the expiry time could not be exported.

**Cause.** A volume was deleted as soon as its own video had expired, although the next volume's first frames depended on it.

**Fix.** A node deletes a minute later, or 0.2% of the retention if that is less, so that the space stays within admission's margin.

**Longer GOPs.** Within a minute of the expiry time, an expired volume now stays until its index shows that no unexpired frame depends on it. Where a stream ends on this node, its last GOP may
continue elsewhere, so it stays for the camera's longest known GOP, or else a minute. Such a volume counts as free space: a write that needs it deletes it, rather than evict unexpired video.

**Cost.** Up to a minute more of stored video.

**Test.** `TestExpiryKeepsTheKeyframeOfUnexpiredVideo`.
