package mediaclock

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The camera discards frames at the time of PLAY, so its cached GOP ends before that time.
func TestDiscardAfterACachedGOPIsNoClockStep(t *testing.T) {
	const cachedCount, gopLength = 6, 125
	for _, resumeIndex := range []int{gopLength - 10, gopLength} {
		for _, silentCount := range []int{10, 23, 40} {
			label := fmt.Sprintf("frame %d after %d silent intervals", resumeIndex, silentCount)
			playTime := buildSample(resumeIndex - silentCount).Arrival
			session := new(Mapper).StartSession(playTime)
			var firstEarliest time.Duration
			for index := range 2 * gopLength {
				if index >= cachedCount && index < resumeIndex {
					continue
				}
				sample := buildSample(index)
				sample.Keyframe, sample.Arrival = index%gopLength == 0, max(sample.Arrival, playTime)
				position, _ := session.ObserveFrame(sample)
				session.ForceAnchor()
				actual, _ := session.AssignTime(position)
				if index == 0 {
					firstEarliest = actual.Sub(start) - session.GetTimeError()
				}
				require.GreaterOrEqual(t, actual.Sub(start), time.Duration(index)*interval, "%s: frame %d", label, index)
			}
			require.Zero(t, session.GetHealth().StepCount, label)
			require.LessOrEqual(t, firstEarliest+session.GetLowerBoundGain(), time.Duration(0), label)
		}
	}
}
