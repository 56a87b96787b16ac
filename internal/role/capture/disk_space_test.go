package capture

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
	"github.com/faircam/faircam/internal/testutil/clocktest"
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

func TestKeyframeAboveTheBurstIsWithinTheDeclaredRate(t *testing.T) {
	contract := rateContract{bytesPerSecond: 62_500}
	for second := range 600 {
		start, isKeyframe, size := testOrigin.Add(time.Duration(second)*time.Second), second%60 == 0, uint32(35_000)
		if isKeyframe {
			size = 1.5e6
		}
		require.False(t, contract.shouldDropFrame(media.Frame{Time: start, Keyframe: isKeyframe}, true), second)
		contract.chargeSegment(segment.Header{Start: start, End: start.Add(time.Second), Size: size})
	}
}

// Backpressure opens a gap that the next frame may withdraw, so the segmenter still continues its run.
func TestFramesThatAreDroppedAfterBackpressureEndTheRun(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, owner := startRecording(t)
		synctest.Wait()
		owner.stopSession()
		p, session := owner.getPipeline(testCameraID), &rtspSession{}
		receiveKeyframe := func() {
			time.Sleep(time.Second)
			frame := c.model.buildFrame(frameIdentity{Index: uint32(c.getFrameIndex())}, 0)
			frame.Time = c.clock.Now()
			require.NoError(t, p.main.receiveFrame(t.Context(), receivedFrame{Frame: frame, session: session}, ""))
		}
		receiveKeyframe()
		videoEnd := p.reception.segmenter.finishOpenSegment()
		p.main.openGap(p.observer.describeOverRate(40), videoEnd)
		owner.isDiskSpaceShort.Store(true)
		p.intake.contract.dropUntil = c.clock.Now().Add(1500 * time.Millisecond)
		receiveKeyframe()
		require.Equal(t, videoEnd, p.reception.segmenter.getReceivedUntil(), "the frame is dropped")
		receiveKeyframe()
		require.Equal(t, c.clock.Now(), p.reception.getStreamingSince())
		time.Sleep(3 * time.Second)
		require.True(t, slices.ContainsFunc(c.listGaps(), func(gap gapindex.Gap) bool {
			return gap.Cause == cluster.CauseOverRate && gap.End.Sub(gap.Start) > 1900*time.Millisecond
		}))
	})
}
