package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
)

func TestMatchAlerts(t *testing.T) {
	onset, box, otherBox := clock.Time(time.Hour), [4]float64{0.2, 0.5, 0.05, 0.2}, [4]float64{0.4, 0.5, 0.05, 0.2}
	first := Event{ID: "first", Time: onset, Alert: &Alert{Node: "owner", Onset: onset, OnsetBox: box, Box: box}}
	for name, test := range map[string]struct {
		delay                    time.Duration
		alert                    Alert
		hasOnset                 bool
		isLinked, haveSameOnsets bool
	}{
		"same onset":             {600 * time.Millisecond, Alert{OnsetBox: box}, true, true, true},
		"later onset":            {time.Second, Alert{OnsetBox: box}, true, false, false},
		"onset after a skip":     {time.Second, Alert{OnsetBox: box, OnsetUncertainty: time.Second}, true, true, false},
		"found later":            {4 * time.Second, Alert{OnsetBox: box}, false, true, false},
		"found too late":         {6 * time.Second, Alert{OnsetBox: box}, false, false, false},
		"found before the entry": {-time.Second, Alert{OnsetBox: box}, false, false, false},
		"found elsewhere":        {time.Second, Alert{OnsetBox: otherBox}, false, false, false},
		"found in another zone":  {time.Second, Alert{OnsetBox: box, Zone: 1}, false, false, false},
		"found by the same node": {time.Second, Alert{OnsetBox: box, Node: "owner"}, false, false, false},
		"found beside another":   {time.Second, Alert{OnsetBox: box, IsAdditional: true}, false, false, false},
		"found after a restart":  {time.Second, Alert{OnsetBox: box, Node: "owner", AnalyzerStart: 1}, false, true, false},
		"first release":          {200 * time.Millisecond, Alert{Box: box}, false, true, false},
	} {
		second := Event{ID: "second", Time: onset.Add(test.delay), Alert: &test.alert}
		if test.hasOnset {
			second.Alert.Onset = second.Time
		}
		require.Equal(t, test.isLinked && !test.haveSameOnsets, MatchPositions(&first, &second), name)
		require.Equal(t, test.isLinked && !test.haveSameOnsets, MatchPositions(&second, &first), name)
		require.Equal(t, test.haveSameOnsets, MatchOnsets(&second, &first), name)
		require.Equal(t, test.haveSameOnsets, MatchOnsets(&first, &second), name)
	}
}
