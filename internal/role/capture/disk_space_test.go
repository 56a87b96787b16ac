package capture

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/videolog/segment"
)

func TestVideoAboveTheContractIsRecordedOnlyWhileDiskSpaceIsSpare(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const period = 3 * time.Minute
		c := startTestCluster(t, cluster.PriorityNormal, cameraModel{kind: ordinaryCamera, gopLength: 25, loopLength: 100})
		owner := c.startCapture("capture-0")
		c.assignCamera("capture-0", "")
		measureRecordedBytes := func() (total float64) {
			start := c.clock.Now()
			time.Sleep(period)
			list, err := c.reader.ListSegments(t.Context(), testCameraID, clock.Interval{Start: start, End: c.clock.Now()}, 0)
			require.NoError(t, err)
			for _, info := range list.Segments {
				total += float64(info.Size)
			}
			return total
		}
		owner.isDiskSpaceShort.Store(true)
		sentBytes := measureRecordedBytes()
		c.updateCamera(func(camera *cluster.Camera) { camera.Spec.BitrateMbps = sentBytes / 10 * 8 / 1e6 / period.Seconds() })
		require.InDelta(t, sentBytes/10*contractRateFactor, measureRecordedBytes(), minBurstBytes)
		owner.isDiskSpaceShort.Store(false)
		require.InEpsilon(t, sentBytes, measureRecordedBytes(), 0.03)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		require.True(t, slices.ContainsFunc(c.gapEvents, func(event cluster.Event) bool {
			return event.Gap.Cause == cluster.CauseOverRate
		}))
	})
}

// measureRecordedShare returns the part of an hour of one-second segments that a camera declared as 0.5 Mbit/s records.
func measureRecordedShare(isSpaceExhausted bool, gopSeconds int, getSize func(second int) float64) float64 {
	const secondCount = 3600
	contract, recordedCount := rateContract{bytesPerSecond: 62_500}, 0.0
	contract.isSpaceExhausted.Store(isSpaceExhausted)
	for second := range secondCount {
		start := testOrigin.Add(time.Duration(second) * time.Second)
		if !contract.shouldDropFrame(media.Frame{Time: start, Keyframe: second%gopSeconds == 0}, true) {
			contract.chargeSegment(segment.Header{Start: start, End: start.Add(time.Second), Size: uint32(getSize(second))})
			recordedCount++
		}
	}
	return recordedCount / secondCount
}

func TestVideoAboveTheDeclaredRateIsDroppedOnlyWhileDiskSpaceIsExhausted(t *testing.T) {
	getHighSize := func(int) float64 { return 1.9 * 62_500 }
	require.EqualValues(t, 1, measureRecordedShare(false, 1, getHighSize))
	require.InDelta(t, 1/1.9, measureRecordedShare(true, 1, getHighSize), 0.02)
	require.EqualValues(t, 1, measureRecordedShare(true, 1, func(int) float64 { return 1.01 * 62_500 }))
}

func TestKeyframeAboveTheBurstIsWithinTheDeclaredRate(t *testing.T) {
	require.EqualValues(t, 1, measureRecordedShare(true, 60, func(second int) float64 {
		if second%60 == 0 {
			return 1.5e6
		}
		return 35_000
	}))
}
