package mediaclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/knownbug"
)

// A join relies on this bound, so a move can repeat a frame or leave a gap while it does not hold.
func TestTimeIsAnUpperBoundFromTheStartOfASlowClockWithoutReports(t *testing.T) {
	findMaxEarliness := func(rtpError timeFunction) (earliness time.Duration) {
		session := new(Mapper).StartSession(start)
		for index := range 10 * gopSize {
			elapsed, sample := time.Duration(index)*interval, buildSample(index)
			sample.Timestamp += uint32(convertToTicks(rtpError.evaluate(elapsed)))
			position, isNew := session.ObserveFrame(sample)
			require.True(t, isNew)
			session.ForceAnchor()
			actual, _ := session.AssignTime(position)
			earliness = max(earliness, elapsed-actual.Sub(start))
		}
		return earliness
	}
	require.Less(t, findMaxEarliness(nil), accuracy)
	earliness := findMaxEarliness(buildDrift(-200_000))
	knownbug.ExpectFailure(t, "slow-clock-early-times", func(t knownbug.T) { require.Less(t, earliness, accuracy) })
}
