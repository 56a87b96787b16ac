package analysis

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

func TestTrackerConfirmsIntrusions(t *testing.T) {
	// Each character is one slot: a digit is an object in that zone, '.' is empty, ' ' is not analyzed.
	for name, test := range map[string]struct {
		detector cluster.Detector
		slots    string
		expected []int
	}{
		"flicker":          {cluster.DetectorSynthetic, ".00.0....00", []int{1}},
		"cleared":          {cluster.DetectorSynthetic, "0..........0", []int{0, 11}},
		"two zones":        {cluster.DetectorSynthetic, "0101", []int{0, 1}},
		"short outage":     {cluster.DetectorSynthetic, "0" + strings.Repeat(" ", 20) + "0", []int{0}},
		"long outage":      {cluster.DetectorSynthetic, "0" + strings.Repeat(" ", 29) + "0", []int{0, 30}},
		"below dwell time": {cluster.DetectorMotion, "00..00..0", nil},
		"dwell time":       {cluster.DetectorMotion, ".0000", []int{3}},
		"dwell at 1 fps":   {cluster.DetectorMotion, "0    0", []int{5}},
	} {
		tracker := newTracker(cluster.CameraSpec{Detector: test.detector})
		var confirmedSlots []int
		for slot, picture := range test.slots {
			var detections []detector.Detection
			if picture == ' ' {
				continue
			} else if picture != '.' {
				detections = []detector.Detection{{Zone: int(picture - '0')}}
			}
			if confirmed, _ := tracker.observeFrame(clock.Time(time.Hour+time.Duration(slot)*slotDuration),
				detections); len(confirmed) > 0 {
				confirmedSlots = append(confirmedSlots, slot)
			}
		}
		require.Equal(t, test.expected, confirmedSlots, name)
	}
}
