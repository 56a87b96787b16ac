package volume

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
)

// declareRate applies a policy in which camera a has factor times the bitrate of camera c. The burst allowance is 8 s.
func (f *fixture) declareRate(factor float64, history ...FormerRate) {
	f.followPolicy(Policy{Retention: 100 * time.Second, FormerRates: map[string][]FormerRate{"a": history}, BytesPerSecond: map[string]float64{
		"a": factor * declaredSegmentSize, "c": declaredSegmentSize,
	}})
}

// listUnreserved returns the camera's sequences that are evicted before every camera's reserved video.
func (f *fixture) listUnreserved(camera string) []uint64 {
	return append(f.listSequencesInTier(camera, tierBurst), f.listSequencesInTier(camera, tierExcess)...)
}

func TestVideoOfARateThatWasRaisedWhileTheNodeWasCutOffIsReserved(t *testing.T) {
	for _, finalFactor := range []int{3, 1} { // With 1, the rate was also lowered before the node saw it.
		for _, isRestarted := range []bool{false, true} {
			runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
				f.declareRate(1)
				f.recordRange(1, 2, 3*declaredSegmentSize, "a", "c") // The node has not detected the partition yet.
				f.SetPolicyStale(true)
				f.recordRange(3, 45, 3*declaredSegmentSize, "a", "c") // Only a has declared this rate.
				if isRestarted {
					f = f.reopenAfterCrash()
				}
				f.declareRate(float64(finalFactor))
				f.SetPolicyStale(false)
				for sequence := uint64(46); sequence <= 55; sequence++ {
					f.recordRange(sequence, sequence, finalFactor*declaredSegmentSize, "a")
					f.appendRange(sequence, sequence, 3*declaredSegmentSize, "c")
				}
				require.Empty(t, f.listUnreserved("a"))
				require.NotEmpty(t, f.listUnreserved("c"))
			})
		}
	}
}

func TestVideoAfterARaiseIsReservedWhateverTheCameraSentBefore(t *testing.T) {
	for _, lastAboveRate := range []uint64{6, 48} { // tierBurst and tierExcess. The next sequence has a keyframe.
		runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
			f.declareRate(1)
			f.recordRange(1, lastAboveRate, 3*declaredSegmentSize, "a")
			unreserved := f.listUnreserved("a")
			require.Contains(t, unreserved, lastAboveRate)
			f.declareRate(3)
			f.recordRange(lastAboveRate+1, lastAboveRate+10, 3*declaredSegmentSize, "a")
			require.Equal(t, unreserved, f.listUnreserved("a"))
		})
	}
}

// recordWithLateRaise triples the rate of camera a, and applies that policy after delaySeconds on a connected node.
func (f *fixture) recordWithLateRaise(delaySeconds uint64) {
	f.declareRate(1)
	former := FormerRate{declaredSegmentSize, clock.FromStd(time.Now())}
	f.recordRange(1, delaySeconds, 3*declaredSegmentSize, "a")
	f.declareRate(3, former)
	f.recordRange(delaySeconds+1, 20, 3*declaredSegmentSize, "a")
}

func TestBurstAllowanceCoversADelayedRaise(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.recordWithLateRaise(4)
		require.Empty(t, f.listUnreserved("a"))
	})
}

func TestVideoOfARaiseThatIsDelayedBeyondTheAllowanceIsReserved(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.recordWithLateRaise(9)
		require.Empty(t, f.listUnreserved("a"))
		require.NoError(t, f.Close())
		require.Empty(t, f.reopenAfterCrash().listUnreserved("a"))
	})
}

func TestVideoThatArrivesAfterItsRateWasLoweredIsReserved(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.declareRate(3)
		time.Sleep(20 * time.Second)
		f.declareRate(1, FormerRate{3 * declaredSegmentSize, clock.FromStd(time.Now())})
		f.appendRange(1, 20, 3*declaredSegmentSize, "a") // Repaired copies are charged like this backlog.
		require.Empty(t, f.listUnreserved("a"))
		f.recordRange(21, 40, 3*declaredSegmentSize, "a")
		require.NotEmpty(t, f.listUnreserved("a"), "later video has the lower rate")
	})
}

func TestCameraAboveItsRateGetsARaiseThatItsNodeNeverSaw(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.declareRate(1)
		f.recordRange(1, 10, 3*declaredSegmentSize, "a")
		raise := FormerRate{declaredSegmentSize, clock.FromStd(time.Now())}
		f.SetPolicyStale(true)
		f.recordRange(11, 40, 3*declaredSegmentSize, "a")
		f.declareRate(1, raise, FormerRate{3 * declaredSegmentSize, clock.FromStd(time.Now())})
		require.Less(t, slices.Max(append(f.listUnreserved("a"), 0)), uint64(11))
	})
}
