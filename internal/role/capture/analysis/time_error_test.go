package analysis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
)

func TestAnEarlierFrameKeepsItsTimeErrorWhenTheBoundsTighten(t *testing.T) {
	var lane Lane
	errorsMillis := []time.Duration{1200, 9010, 4000, 4020, 130, 101}
	for index, millis := range errorsMillis {
		lane.ObserveTimeError(clock.Time(index), millis*time.Millisecond)
	}
	for index, millis := range errorsMillis {
		require.GreaterOrEqual(t, lane.timeErrors.getTimeError(clock.Time(index)), millis*time.Millisecond)
	}
	require.Equal(t, 150*time.Millisecond, lane.timeErrors.getTimeError(clock.Time(len(errorsMillis))))
}
