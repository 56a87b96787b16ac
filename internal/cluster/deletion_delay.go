package cluster

import "time"

// maxKeyframeShare is the part of the retention for which expired video may stay because of its keyframes.
const maxKeyframeShare = 0.002

// ComputeDeletionDelay returns how long record nodes keep a volume after it has expired, because the first unexpired
// frames depend on an expired keyframe.
func ComputeDeletionDelay(retention time.Duration) time.Duration {
	return min(MaxKeyframeDistance, time.Duration(maxKeyframeShare*float64(retention)).Truncate(time.Second))
}
