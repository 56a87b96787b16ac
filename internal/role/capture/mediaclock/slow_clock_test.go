package mediaclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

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

// timedFrame has a frame's bounds. earliest excludes the session's lower bound gain.
type timedFrame struct{ earliest, latest clock.Time }

// receiveSlowClock returns the frames from firstIndex to endIndex of a session, and its largest receive delay.
func receiveSlowClock(driftPPM time.Duration, firstIndex, endIndex int) (frames map[int]timedFrame, maxDelay time.Duration) {
	frames = map[int]timedFrame{}
	session := new(Mapper).StartSession(buildSample(firstIndex).Arrival)
	for index := firstIndex; index < endIndex; index++ {
		sample := buildSample(index)
		sample.Timestamp += uint32(convertToTicks(buildDrift(driftPPM).evaluate(time.Duration(index) * interval)))
		if index > firstIndex {
			maxDelay = max(maxDelay, sample.Arrival.Sub(session.GetNextArrival()))
		}
		position, _ := session.ObserveFrame(sample)
		session.ForceAnchor()
		latest, _ := session.AssignTime(position)
		frames[index] = timedFrame{latest.Add(-session.GetTimeError() - session.GetLowerBoundGain()), latest}
	}
	for index, frame := range frames {
		frames[index] = timedFrame{frame.earliest.Add(session.GetLowerBoundGain()), frame.latest}
	}
	return frames, maxDelay
}

// Control gives a camera a trial once it is half a second late.
func TestSlowClockWithoutReportsIsNotLate(t *testing.T) {
	for _, driftPPM := range []time.Duration{-200_000, -100_000, -20_000, -5000} {
		_, maxDelay := receiveSlowClock(driftPPM, 0, int(5*time.Minute/interval))
		require.Less(t, maxDelay, minLateness, driftPPM)
	}
}

// A join needs that. The owner is 3 s old or more, and the successor has received as much.
func TestTwoSessionsOfASlowClockHaveOverlappingBoundsForEachFrame(t *testing.T) {
	const successorLength = int(3 * time.Second / interval)
	for _, driftPPM := range []time.Duration{-400_000, -200_000, -100_000, -50_000, -20_000} {
		owner, _ := receiveSlowClock(driftPPM, 0, 20*successorLength)
		for firstIndex := successorLength; firstIndex < 10*successorLength; firstIndex += 7 {
			successor, _ := receiveSlowClock(driftPPM, firstIndex, firstIndex+successorLength)
			for index, frame := range successor {
				require.True(t, frame.earliest <= owner[index].latest && owner[index].earliest <= frame.latest,
					"drift %d, successor from %d, frame %d", driftPPM, firstIndex, index)
			}
		}
	}
}
