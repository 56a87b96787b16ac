package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/base/clock"
)

func TestPauseExplainsOnlyLossThatBeganWithIt(t *testing.T) {
	const videoEnd = clock.Time(time.Hour)
	for name, test := range map[string]struct {
		tickSeconds []int // after videoEnd
		expected    bool
	}{
		"no pause":              {[]int{0, 1, 2, 3}, false},
		"earlier pause":         {[]int{-9, -1, 0, 1, 2}, false},
		"pause":                 {[]int{-1, 0, 8}, true},
		"consecutive pauses":    {[]int{0, 8, 9, 12}, true},
		"pause in camera stall": {[]int{0, 1, 2, 3, 4, 6}, false},
	} {
		var detector pauseDetector
		var now clock.Time
		var isExplainedBeforeTick bool
		for _, seconds := range test.tickSeconds {
			now = videoEnd.Add(time.Duration(seconds) * time.Second)
			isExplainedBeforeTick = detector.explainsLoss(videoEnd, now)
			detector.recordTick(now)
		}
		assert.Equal(t, test.expected, isExplainedBeforeTick, name)
		assert.Equal(t, test.expected, detector.explainsLoss(videoEnd, now), name)
	}
}
