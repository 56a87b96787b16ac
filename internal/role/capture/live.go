package capture

import (
	"time"

	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/media/livefeed"
)

// minRetainedMainGOP is the shortest GOP that an unwatched main stream retains for a new viewer. Below it, the
// viewer sees the last keyframe until the next one, and the node saves a copy of each frame.
const minRetainedMainGOP = 2100 * time.Millisecond

// findLiveFeed returns nil unless this node receives the camera.
func (s *supervisor) findLiveFeed(stream captureapi.LiveStream) *livefeed.Feed {
	switch running := s.getPipeline(stream.Camera); {
	case running == nil:
		return nil
	case stream.IsSub:
		return &running.sub.feed
	default:
		return &running.main.feed
	}
}
