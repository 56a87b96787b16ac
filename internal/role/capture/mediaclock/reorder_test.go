package mediaclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
)

func TestCorrectionKeepsPresentationOrderOfBFrames(t *testing.T) {
	indexes := []int{0}
	for index := 0; index < 1200; index += 4 {
		indexes = append(indexes, index+4, index+2, index+1, index+3)
	}
	for name, delay := range map[string]timeFunction{
		"delay ends gradually": func(elapsed time.Duration) time.Duration { return max(600*time.Millisecond-elapsed/2, 0) },
		"delay ends at once": func(elapsed time.Duration) time.Duration {
			return max(600*time.Millisecond-elapsed*9/10, 0)
		},
		"RTP clock pauses": buildStep(2*time.Second+interval, time.Second),
	} {
		t.Run(name, func(t *testing.T) {
			session := new(Mapper).StartSession(start)
			decodeTimes, presentationTimes := make([]clock.Time, len(indexes)), make([]clock.Time, len(indexes))
			for decodeIndex, index := range indexes {
				sample := buildSample(index)
				sample.ReorderDepth, sample.Keyframe = 2, index == 0
				sample.Arrival = buildSample(decodeIndex + 3).Arrival.Add(delay(time.Duration(decodeIndex) * interval))
				position, _ := session.ObserveFrame(sample)
				session.ForceAnchor()
				decodeTimes[decodeIndex], _ = session.AssignTime(position)
				presentationTimes[index] = decodeTimes[decodeIndex].Add(session.GetPresentationOffset())
			}
			require.IsIncreasing(t, decodeTimes)
			require.IsIncreasing(t, presentationTimes)
			lastIndex := len(indexes) - 1
			require.Less(t, presentationTimes[lastIndex].Sub(buildSample(lastIndex).Arrival.Add(delay(time.Hour))).Abs(),
				2*accuracy)
		})
	}
}
