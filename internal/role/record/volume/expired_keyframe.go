package volume

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// maxPresentationDelay is how much later than its time a keyframe can be shown. The frames shown until then depend on
// the previous keyframe.
const maxPresentationDelay = time.Second

// findKeptTime returns the time of the keyframe on which the first unexpired frames of a stream depend, or an earlier
// one if it is unknown. If no unexpired frame can depend on the stream, it returns the expiry time.
func (s *Store) findKeptTime(ctx context.Context, key streamKey, limit expiry) clock.Time {
	lookback := clock.Interval{Start: limit.time.Add(-cluster.MaxKeyframeDistance), End: limit.time + 1}
	headers, err := s.ListHeaders(ctx, key.camera, key.epoch, 0, lookback, math.MaxInt)
	if err != nil {
		return lookback.Start
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keptTime, latestKeyframe := lookback.Start, limit.time.Add(-maxPresentationDelay)
	var end, contiguousKeyframe clock.Time
	for _, header := range headers {
		if header.Start != end {
			contiguousKeyframe = 0
		}
		if end = header.End; header.FirstKeyframe == 0 {
			continue
		}
		if contiguousKeyframe != 0 {
			s.keyframeDistances[key.camera] = max(s.keyframeDistances[key.camera], header.FirstKeyframe.Sub(contiguousKeyframe))
		}
		if contiguousKeyframe = header.FirstKeyframe; header.FirstKeyframe <= latestKeyframe {
			keptTime = max(keptTime, header.FirstKeyframe)
		}
	}
	// The last GOP of the stream can continue on other nodes, or in another epoch.
	distance := cmp.Or(s.keyframeDistances[key.camera], cluster.MaxKeyframeDistance)
	if end.Add(distance) <= latestKeyframe && end <= limit.getDeletionTime() {
		return limit.time
	}
	return keptTime
}
