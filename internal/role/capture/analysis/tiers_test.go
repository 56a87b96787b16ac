package analysis

import (
	"image"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/mosaic"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

var lowerRight = []cluster.Zone{{{0.7, 0.7}, {1, 0.7}, {1, 1}, {0.7, 1}}}

// emitPicture dispatches without waiting for dispatchDelay.
func (l *burstLane) emitPicture(interval time.Duration, isGuaranteed bool, objects ...image.Rectangle) detector.Demand {
	time.Sleep(interval)
	l.captureTime = l.captureTime.Add(interval)
	demand := l.pictures.Emit(l.captureTime, mediatest.Scene{Objects: objects}.Render(nil), isGuaranteed)
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	l.pool.dispatchFrames(time.Now())
	return demand
}

func TestLaneDemandsAllSamplesOnlyAfterAChangeWithinReach(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		lane := openBurstLane(cluster.CameraSpec{Detector: cluster.DetectorInference, Zones: lowerRight})
		lane.emitPicture(time.Second, true)
		require.Equal(t, detector.DemandOnChange, lane.emitPicture(time.Second, true))
		distant, tall := image.Rect(200, 280, 210, 310), image.Rect(160, 200, 210, 340)
		require.False(t, lane.pictures.HasChanged(mediatest.Scene{Objects: []image.Rectangle{distant}}.Render(nil)))
		require.True(t, lane.pictures.HasChanged(mediatest.Scene{Objects: []image.Rectangle{tall}}.Render(nil)))
		require.Equal(t, detector.DemandAll, lane.emitPicture(time.Second, true, tall))
		require.Equal(t, detector.DemandAll, lane.emitPicture(slotDuration, false, tall))
		require.Equal(t, detector.DemandOnChange, lane.emitPicture(time.Second, true, tall))
	})
}

func TestSpareSampleDoesNotReplaceAWaitingGuaranteedOne(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		lane := openBurstLane(cluster.CameraSpec{Detector: cluster.DetectorInference})
		lane.emitPicture(time.Second, false)
		lane.emitPicture(slotDuration, true, occupiedScene.Objects...)
		guaranteedAt := lane.captureTime
		lane.emitPicture(slotDuration, false)
		lane.answerRequests(t)
		require.Contains(t, lane.requestedAt, guaranteedAt)
		require.Len(t, lane.publisher.events, 1)
	})
}

// Each second has a guaranteed sample, and further ones while the lane demands them.
func countSamplesOfWalker(t *testing.T, lane *burstLane, size image.Point) (sampleCount int) {
	demand := detector.DemandAll
	for slot := range 50 {
		if slot%5 != 0 && demand != detector.DemandAll {
			lane.captureTime = lane.captureTime.Add(slotDuration)
			continue
		}
		demand = lane.emitPicture(slotDuration, slot%5 == 0, image.Rectangle{Max: size.Mul(sampleCount % 2)}.Add(image.Pt(20, 100)))
		lane.dispatcher.mutex.Lock()
		lane.pool.takesMosaics, lane.pool.meanCost = true, 8
		lane.dispatcher.mutex.Unlock()
		lane.answerRequests(t)
		sampleCount++
	}
	return sampleCount
}

func TestShareOfOverloadedDetectorsIsABudgetOfPixels(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var counts []int
		for _, size := range []image.Point{{12, 50}, {600, 250}} {
			lane := openBurstLane(cluster.CameraSpec{Detector: cluster.DetectorInference})
			lane.connection.credit.TakesMosaics, lane.pool.shares = true, samplingShares{2, 2}
			counts = append(counts, countSamplesOfWalker(t, lane, size))
		}
		require.Greater(t, counts[0], 35)
		require.InDelta(t, 11, counts[1], 1, "the guaranteed samples use the budget, but for the initial credit")
	})
}

func TestWithoutCPUHeadroomALaneDemandsHardlyMoreThanItsGuaranteedSamples(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		lane := openBurstLane(cluster.CameraSpec{Detector: cluster.DetectorInference})
		lane.dispatcher.SetCPUHeadroom(0)
		lane.pool.updateShare(0, time.Now())
		require.InDelta(t, 12, countSamplesOfWalker(t, lane, image.Pt(12, 50)), 4)
	})
}

func TestLateGuaranteedSamplesReduceThePixelsOfTheNext(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		lane, isDark := openBurstLane(cluster.CameraSpec{Detector: cluster.DetectorInference}), false
		countPixels := func(latency time.Duration) float64 {
			isDark = !isDark
			lane.emitPicture(time.Second, true, map[bool]image.Rectangle{true: image.Rect(0, 0, 640, 360)}[isDark])
			pixelCount := lane.inFlight.frame.mosaic.CountPixels()
			time.Sleep(latency)
			lane.answerRequests(t)
			return float64(pixelCount)
		}
		usualCount := countPixels(congestionDelay / 2)
		require.InDelta(t, usualCount, countPixels(time.Second), 0)
		require.LessOrEqual(t, countPixels(congestionHoldTime/10), mosaic.CongestedShare*usualCount)
		time.Sleep(congestionHoldTime)
		require.InDelta(t, usualCount, countPixels(0), 0)
	})
}
