package capture

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// startRecording returns a cluster in which capture-0 has recorded an ordinary camera for 5 s.
func startRecording(t *testing.T) (*testCluster, *testNode) {
	c := startTestCluster(t, cluster.PriorityNormal, cameraModel{kind: ordinaryCamera, gopLength: 250})
	owner := c.startCapture("capture-0")
	c.assignCamera("capture-0", "")
	time.Sleep(15 * time.Second)
	return c, owner
}

func countSpoolFiles(t *testing.T, disk vfs.FS) int {
	names, err := disk.ListDirectory("spool")
	require.NoError(t, err)
	return len(names)
}

func TestSpoolFileOutlivesItsUnacknowledgedWrite(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, owner := startRecording(t)
		owner.setPartitioned(true)
		time.Sleep(30 * time.Second)
		c.setLatencies(latencies{sync: 4 * time.Second})
		owner.setPartitioned(false)
		time.Sleep(10 * time.Second)
		b := owner.getPipeline(testCameraID).backlog
		writing := b.findSegment(0, func(entry *backlogSegment) bool {
			return entry.state == stateWriting && entry.file.exists()
		})
		require.NotNil(t, writing, "the writer has taken a spooled segment")
		_, err := owner.spool.readSegment(writing.file)
		require.NoError(t, err)

		c.setLatencies(latencies{})
		time.Sleep(30 * time.Second)
		c.requireEveryFrame(c.getFrameIndex() - 50)
		require.Zero(t, countSpoolFiles(t, owner.spool.fileSystem))
	})
}

func TestRecoveredSpoolContinuesTheLogInsideAGOP(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, owner := startRecording(t)
		owner.setPartitioned(true)
		owner.budget.writingBytes.Add(baseMemoryBudget) // Each camera then has only one segment in the writer's window.
		time.Sleep(1500 * time.Millisecond)
		b := owner.getPipeline(testCameraID).backlog
		owner.getPipeline(testCameraID).ownership.stopWriter()
		time.Sleep(20 * time.Second)
		b.moveAllToSpool()
		disk := owner.crash()
		c.startCapture("capture-1")
		c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(10 * time.Second)
		restarted := c.startCaptureWithSpool("capture-2", disk)
		time.Sleep(10 * time.Second)

		summary := c.requireValidLog()
		require.Equal(t, 1, summary.gapCount)
		for index := summary.first; index < 35*25; index++ {
			require.True(t, summary.isStored[index], "frame %d", index)
		}
		require.Zero(t, restarted.spool.usedBytes.Load())
	})
}

func TestImportWaitsInTheSpoolUntilTheCameraRecordsAgain(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		_, owner := startRecording(t)
		running := owner.getPipeline(testCameraID)
		owner.setPartitioned(true)
		time.Sleep(10 * time.Second)
		owner.stopSession()
		running.ownership.stopWriter()
		synctest.Wait()
		offeredCount := running.backlog.countSegments(stateOffered)
		require.Positive(t, offeredCount)
		owner.cluster.assignCamera("capture-1", "")
		owner.setPartitioned(false)
		time.Sleep(2 * time.Minute)
		require.GreaterOrEqual(t, countSpoolFiles(t, owner.spool.fileSystem), offeredCount)

		owner.cluster.startCapture("capture-1")
		time.Sleep(30 * time.Second)
		require.Zero(t, owner.cluster.countLostFrames(owner.cluster.requireValidLog(), []*testNode{owner}))
		require.Zero(t, countSpoolFiles(t, owner.spool.fileSystem))
	})
}

func TestTornSpoolFileCostsOnlyItsOwnVideo(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, owner := startRecording(t)
		owner.setPartitioned(true)
		time.Sleep(20 * time.Second)
		torn := owner.getPipeline(testCameraID).backlog.findSegment(0, func(entry *backlogSegment) bool {
			return entry.file.exists() && entry.state == statePending && entry.body == nil // The file is the only copy.
		})
		require.NoError(t, vfs.ReplaceFile(owner.spool.fileSystem, torn.file.path, []byte("torn")))
		owner.setPartitioned(false)
		time.Sleep(20 * time.Second)
		summary := c.requireValidLog()
		require.Equal(t, 1, summary.gapCount)
		require.Less(t, c.countLostFrames(summary, []*testNode{owner}), c.model.gopLength+25, "up to the next keyframe")
	})
}

func TestNodeAboveItsMemoryBudgetKeepsOneSegmentOfACameraInMemory(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, owner := startRecording(t)
		owner.setPartitioned(true)
		time.Sleep(2 * maxStorageLatency)
		inFlightBytes := owner.budget.getUsedBytes()
		owner.budget.writingBytes.Add(baseMemoryBudget)
		time.Sleep(15 * time.Second)
		require.LessOrEqual(t, owner.budget.getUsedBytes()-baseMemoryBudget, inFlightBytes)
		owner.setPartitioned(false)
		time.Sleep(15 * time.Second)
		c.requireEveryFrame(c.getFrameIndex() - 50)
	})
}

func TestBackpressureNamesItsCause(t *testing.T) {
	for expected, test := range map[cluster.GapCause]struct {
		size      uint32
		isEncoded bool
	}{
		cluster.CauseOverRate: {2_000_000, true}, cluster.CauseCaptureStalled: {500_000, false},
		cluster.CauseStorageUnavailable: {500_000, true},
	} {
		clocktest.Run(t, func(t *testing.T) {
			_, owner := startRecording(t)
			p := newPipeline(owner.services, cluster.Camera{Spec: cluster.CameraSpec{BitrateMbps: 4}}, newBacklog("other", owner.spool, &memoryBudget{}))
			s, segments := newTestSegmenter()
			s.addFrame(newTestFrame(&rtspSession{}, 0, 25), 0)
			s.finishOpenSegment()
			entry := (*segments)[0]
			entry.Size, entry.End, entry.isEncoded = test.size, entry.Start.Add(time.Second), test.isEncoded
			p.backlog.push(entry)
			require.Equal(t, expected, p.observer.describeBackpressure().Cause)
			entry.End = entry.Start.Add(100 * time.Millisecond) // little more than its keyframe
			require.Equal(t, expected, p.observer.describeBackpressure().Cause)
		})
	}
}

func TestBackpressureBlamesAnOverRateCameraWhileItsExcessWaitsForTheEncoder(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		_, owner := startRecording(t)
		p := newPipeline(owner.services, cluster.Camera{Spec: cluster.CameraSpec{BitrateMbps: 4}}, newBacklog("other", owner.spool, &memoryBudget{}))
		p.backlog.creditLimit.Store(1 << 30)
		s, segments := newTestSegmenter()
		// Backpressure leaves one keyframe of every third GOP, which alone is within the contract.
		for index, size := range []uint32{3_000_000, 900_000, 900_000} {
			s.addFrame(newTestFrame(&rtspSession{}, 75*index, 25), 0)
			s.finishOpenSegment()
			(*segments)[index].Size = size
			p.backlog.push((*segments)[index])
			if index == 1 {
				require.Equal(t, cluster.CauseOverRate, p.observer.describeBackpressure().Cause)
			}
		}
		(*segments)[0].state = stateOffered
		require.Equal(t, cluster.CauseOverRate, p.observer.describeBackpressure().Cause)
		(*segments)[1].isEncoded = true // The writer waits for the encoding of an earlier, spooled segment.
		require.Equal(t, cluster.CauseOverRate, p.observer.describeBackpressure().Cause)
		(*segments)[1].state = stateOffered
		require.Equal(t, cluster.CauseCaptureStalled, p.observer.describeBackpressure().Cause)
	})
}

func TestSkippedBacklogIsBlamedOnStorageOnlyWithinTheRateContract(t *testing.T) {
	for expected, size := range map[cluster.GapCause]uint32{cluster.CauseOverRate: 2_000_000, cluster.CauseStorageUnavailable: 500_000} {
		clocktest.Run(t, func(t *testing.T) {
			_, owner := startRecording(t)
			p := newPipeline(owner.services, cluster.Camera{Spec: cluster.CameraSpec{BitrateMbps: 4}}, newBacklog("other", owner.spool, &memoryBudget{}))
			s, segments := newTestSegmenter()
			for index := range 4 { // Backpressure leaves one keyframe of every third GOP.
				s.addFrame(newTestFrame(&rtspSession{}, 75*index, 25), 0)
				s.finishOpenSegment()
				(*segments)[index].Size, (*segments)[index].state = size, stateOffered
				p.backlog.push((*segments)[index])
			}
			skipped := clock.Interval{Start: (*segments)[0].Start, End: (*segments)[3].End}
			require.Equal(t, expected, p.observer.describeBacklogGap(skipped).Cause)
		})
	}
}

func TestSkippedBacklogThatBeginsWithAnExcessIsBlamedOnItsCamera(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		_, owner := startRecording(t)
		p := newPipeline(owner.services, cluster.Camera{Spec: cluster.CameraSpec{BitrateMbps: 4}}, newBacklog("other", owner.spool, &memoryBudget{}))
		s, segments := newTestSegmenter()
		for index := range 20 { // The first segment has ten times the declared bitrate, which leaves the mean within the contract.
			s.addFrame(newTestFrame(&rtspSession{}, 75*index, 25), 0)
			s.finishOpenSegment()
			entry := (*segments)[index]
			entry.Size = 500_000
			p.backlog.push(entry)
			if index == 0 {
				entry.Size = 5_000_000
				require.Equal(t, cluster.CauseOverRate, p.observer.observeBackpressure().Cause)
			}
			entry.state = stateOffered
		}
		end := (*segments)[19].End
		require.Equal(t, cluster.CauseOverRate, p.observer.describeBacklogGap(clock.Interval{Start: (*segments)[0].Start, End: end}).Cause)
		require.Equal(t, cluster.CauseStorageUnavailable,
			p.observer.describeBacklogGap(clock.Interval{Start: (*segments)[1].Start, End: end}).Cause)
	})
}

func TestContractAllowsBurstsButNotASustainedExcess(t *testing.T) {
	countExcess := func(megabytesPerSecond float64, seconds int) (excessCount int) {
		contract := rateContract{bytesPerSecond: 0.5e6}
		for second := range seconds {
			start := testOrigin.Add(time.Duration(second) * time.Second)
			if !contract.chargeSegment(segment.Header{
				Start: start, End: start.Add(time.Second), Size: uint32(megabytesPerSecond * 1e6),
			}) {
				excessCount++
			}
		}
		return excessCount
	}
	require.Zero(t, countExcess(0.75, 600))
	require.Zero(t, countExcess(2, 4))
	require.InDelta(t, 80, countExcess(5, 100), 2)
}

func TestKeyframeAfterASegmentThatItsTimerEndedIsReported(t *testing.T) {
	s, segments := newTestSegmenter()
	session, b := &rtspSession{}, newBacklog(testCameraID, nil, &memoryBudget{})
	for index := range 50 {
		if s.addFrame(newTestFrame(session, index, 25), 0); index%25 == 24 {
			s.finishOpenSegment()
		}
	}
	for _, entry := range *segments {
		b.push(entry)
	}
	first := (*segments)[0]
	b.recordWrite(first, storedPart{Interval: first.Interval(), to: len(first.frames)}, nil)
	keyframes := b.listNextKeyframes(0)
	require.Len(t, keyframes, 1)
	require.Equal(t, (*segments)[1].frames[0].KeyframeHash, keyframes[0].Hash)
}
