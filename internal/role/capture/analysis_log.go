package capture

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// analysisLogInterval is also how long a recorded camera must have lacked analysis before it is logged.
const analysisLogInterval = 10 * time.Second

// logUnanalyzedCamera logs one recorded camera whose lane has stopped, so that the cause is known after it has moved.
func (s *supervisor) logUnanalyzedCamera(pipelines []*pipeline, now clock.Time) {
	for _, p := range pipelines {
		sub, since := p.sub.reception.getState(), p.reception.getStreamingSince()
		if sub.lane == nil || !p.assignment.isOwner() || since == 0 || p.reception.isSilent(now) {
			continue
		}
		status := sub.lane.GetStatus()
		if status.Healthy || status.NewestAnalyzed == 0 || now.Sub(max(since, status.NewestAnalyzed)) < analysisLogInterval {
			continue
		}
		s.env.Logger.Warn("camera is recorded but not analyzed", "camera", p.id, "error", status.Message, "substream_error", sub.err,
			"newest_analyzed", status.NewestAnalyzed, "frames_received", status.FramesReceived, "stages", status.Stages)
		return
	}
}
