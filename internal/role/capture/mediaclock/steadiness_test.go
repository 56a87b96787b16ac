package mediaclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// computeMaxEarlyError returns how much too early a first session stamps a frame of a camera that starts in
// a GOP, startDelay after the PLAY request. Its Date headers wrongly attribute that delay to the network.
func computeMaxEarlyError(startDelay time.Duration, getDelay func(index int) time.Duration) (maxError time.Duration) {
	session := new(Mapper).StartSession(start.Add(-startDelay))
	session.ObservePlayResponse(start.Add(getDelay(1)), startDelay+getDelay(1))
	var held []Position
	for index := 1; index < 10*gopSize; index++ {
		sample := buildSample(index)
		sample.Arrival = sample.Arrival.Add(getDelay(index))
		position, _ := session.ObserveFrame(sample)
		held = append(held, position)
		for session.ObserveIdle(sample.Arrival); session.IsAnchored() && len(held) > 0; held = held[1:] {
			actual, _ := session.AssignTime(held[0])
			maxError = max(maxError, start.Add(time.Duration(held[0].sample.Fingerprint)*interval).Sub(actual))
		}
	}
	return maxError
}

func TestStartDelayOfAnUncongestedCameraIsNotTakenForAQueue(t *testing.T) {
	for name, getDelay := range map[string]func(int) time.Duration{
		"no jitter":    func(int) time.Duration { return 0 },
		"rare minimum": func(index int) time.Duration { return time.Duration(index%100-50).Abs() * 4 * time.Millisecond },
		"fast first frame": func(index int) time.Duration {
			return time.Duration(min(index-1, 1)*(40+index*7%30)) * time.Millisecond
		},
	} {
		for _, startDelay := range []time.Duration{time.Second, 3500 * time.Millisecond, 12 * time.Second} {
			require.Zero(t, computeMaxEarlyError(startDelay, getDelay), "%s, start delay %v", name, startDelay)
		}
	}
}

func TestFramesWithoutDelayBeforeCongestionShowTheStartDelay(t *testing.T) {
	require.Zero(t, computeMaxEarlyError(time.Second, func(index int) time.Duration {
		return time.Duration(max(index-6, 0)) * interval
	}))
}

func TestUnknownStartDelayCannotMakeAPunctualAlertStale(t *testing.T) {
	const staleAge, maxAlertLatency = 10 * time.Second, 3 * time.Second
	earlyError := computeMaxEarlyError(12*time.Second, func(index int) time.Duration {
		return time.Duration(index) * interval / 4
	})
	require.Less(t, earlyError+maxAlertLatency, staleAge)
}

func TestCongestedReconnectDoesNotRepeatTheCachedKeyframe(t *testing.T) {
	for name, test := range map[string]struct {
		fingerprints []uint32
		isNew        bool
	}{
		"changing picture":       {[]uint32{1, 2, 3}, false},
		"constant picture":       {[]uint32{3, 3, 3}, true},
		"alternating idr_pic_id": {[]uint32{3, 2, 3}, true},
	} {
		var mapper Mapper
		deliverKeyframe := func(session *Session, gopIndex int, fingerprint uint32) bool {
			sample := buildSample(gopIndex * gopSize)
			sample.Fingerprint = fingerprint
			position, _ := session.ObserveFrame(sample)
			session.ForceAnchor()
			_, isNew := session.AssignTime(position)
			return isNew
		}
		session := mapper.StartSession(start)
		for gopIndex, fingerprint := range test.fingerprints {
			require.True(t, deliverKeyframe(session, gopIndex, fingerprint), name)
		}
		require.Equal(t, test.isNew, deliverKeyframe(mapper.StartSession(start.Add(2900*time.Millisecond)), 3, 3), name)
	}
}
