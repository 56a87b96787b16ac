package monitor

import (
	"slices"
	"sort"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
)

const (
	sampleInterval = time.Second
	maxSampleCount = int(6 * time.Hour / sampleInterval)
)

// history holds one sample for each sampleInterval, oldest first.
type history struct {
	samples []api.StatusSample
}

func (h *history) addSample(status api.Status) {
	sample := api.StatusSample{
		Time: status.Time.Truncate(sampleInterval), IngestMbps: status.IngestMbps, DetectionFPS: status.DetectionFPS,
		MaxRecordingLagMS: status.MaxRecordingLagMS, MaxFrameAgeMS: status.MaxFrameAgeMS,
	}
	if last := len(h.samples) - 1; last >= 0 && !sample.Time.After(h.samples[last].Time) {
		mergeSample(&h.samples[last], sample)
		return
	}
	h.samples = append(h.samples[max(len(h.samples)+1-maxSampleCount, 0):], sample)
}

// listSamples merges neighbors by their maximum, so that a spike is visible at every resolution.
func (h *history) listSamples(interval clock.Interval, maxCount int) []api.StatusSample {
	findIndex := func(bound clock.Time) int {
		return sort.Search(len(h.samples), func(index int) bool { return clock.FromStd(h.samples[index].Time) >= bound })
	}
	selected := h.samples[findIndex(interval.Start):findIndex(interval.End)]
	result := []api.StatusSample{}
	for group := range slices.Chunk(selected, max((len(selected)+maxCount-1)/maxCount, 1)) {
		merged := group[0]
		for _, sample := range group[1:] {
			mergeSample(&merged, sample)
		}
		result = append(result, merged)
	}
	return result
}

func mergeSample(merged *api.StatusSample, sample api.StatusSample) {
	merged.MaxRecordingLagMS = max(merged.MaxRecordingLagMS, sample.MaxRecordingLagMS)
	merged.MaxFrameAgeMS = max(merged.MaxFrameAgeMS, sample.MaxFrameAgeMS)
	merged.IngestMbps = max(merged.IngestMbps, sample.IngestMbps)
	merged.DetectionFPS = max(merged.DetectionFPS, sample.DetectionFPS)
}
