package checker

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

const (
	samplingFPS = 5
	// countedShare of the samples must be counted. A camera of 5 frames/s can leave a sampling slot empty.
	countedShare = 0.9
)

// FrameCount is a camera's count of analyzed and skipped frames, which restarts with each owner.
type FrameCount struct {
	Owner          string
	Count          int64
	NewestAnalyzed time.Duration
}

// listFrameCounts reads every camera's counters at the start and at the end of the run.
func (o *Observer) listFrameCounts(ctx context.Context) {
	for _, at := range []time.Duration{0, o.config.Duration} {
		o.sleepUntil(ctx, at)
		cameras, err := FetchReply(ctx, o.config.Gateways, func(ctx context.Context, client *apiclient.Client) ([]api.Camera,
			error) {
			return client.ListCameras(ctx)
		})
		if err != nil {
			o.countRetry("list cameras", err)
		}
		for _, camera := range cameras {
			if camera.NewestAnalyzed != nil {
				o.result.FrameCounts[camera.ID] = append(o.result.FrameCounts[camera.ID], FrameCount{
					camera.Owner, int64(camera.FramesAnalyzed + camera.FramesSkipped), o.convertClusterTime(*camera.NewestAnalyzed),
				})
			}
		}
	}
}

// evaluateFrameCounts requires each sample of a healthy camera with one owner to be analyzed or counted as skipped.
func (e *evaluation) evaluateFrameCounts(camera *cameraEvaluation) {
	counts := e.observations.FrameCounts[camera.ID]
	if len(counts) < 2 || counts[0].Owner != counts[1].Owner ||
		camera.exemptions.overlaps(scopeUnhealthy, Interval{0, math.MaxInt64}) ||
		slices.ContainsFunc(camera.observed.ReportingPeriods, func(other ReportingPeriod) bool { return other.Node != counts[0].Owner }) {
		return
	}
	first, last := counts[0], counts[1]
	expected := (last.NewestAnalyzed - first.NewestAnalyzed).Seconds() * float64(min(camera.FPS, samplingFPS))
	e.checkedCounterCount++
	if count := last.Count - first.Count; float64(count) < countedShare*expected-samplingFPS {
		e.addViolation(NewViolation(UncountedSkips, camera.ID, last.NewestAnalyzed,
			"frames_analyzed and frames_skipped together grew by %d, but %.0f frames were due for analysis", count, expected))
	}
}
