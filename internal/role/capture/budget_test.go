package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

func TestBudgetFollowsTheStorageLatency(t *testing.T) {
	const ingestRate = 100e6
	for name, test := range map[string]struct {
		storageRate, expectedBytes float64
		latency                    time.Duration
	}{
		"fast disks":           {ingestRate, 10e6, 50 * time.Millisecond},
		"a draining spool":     {5 * ingestRate, 20e6, 100 * time.Millisecond},
		"slow disks":           {ingestRate, 400e6, 3 * time.Second},
		"the end of an outage": {ingestRate, 0, 15 * time.Second},
	} {
		var budget memoryBudget
		for tick := range 20 {
			budget.recordAcknowledgement(uint32(test.storageRate*tickInterval.Seconds()), test.latency, test.latency)
			budget.updateWindow(ingestRate, testOrigin.Add(time.Duration(tick)*tickInterval))
		}
		require.InDelta(t, test.expectedBytes, budget.windowBytes.Load(), 1e6, name)
	}
}

func TestHungSpoolLowersTheCreditOfCameras(t *testing.T) {
	const cameraCount, segmentSize = 52, 500_000
	hungSpool := newSpool(vfs.NewMemory(), "spool", 1<<40, nil, nil) // No worker runs.
	var budget memoryBudget
	backlogs := make([]*backlog, cameraCount)
	for index := range backlogs {
		backlogs[index] = newBacklog(testCameraID, hungSpool, &budget)
		backlogs[index].creditLimit.Store(int64(computeBurstBytes(segmentSize)))
	}
	for range 15 {
		for _, b := range backlogs {
			if b.hasCredit() {
				b.push(&backlogSegment{Header: segment.Header{Size: segmentSize}, body: bufferpool.Get(1)})
			}
		}
	}
	require.EqualValues(t, cameraCount*(contractRateFactor+1)*segmentSize, budget.getUsedBytes())
}

func TestFormerOwnerSpoolsVideoAboveTheBudgetAtOnce(t *testing.T) {
	var budget memoryBudget
	b := newBacklog(testCameraID, newSpool(vfs.NewMemory(), "spool", 1<<40, nil, nil), &budget)
	for index := range 4 {
		entry := &backlogSegment{Header: segment.Header{Size: baseMemoryBudget / 2}, body: bufferpool.Get(1)}
		b.push(entry)
		b.setState(stateOffered, hasState(statePending))
		require.Equal(t, index >= 2, entry.isSpooling)
	}
}

func TestBacklogThatDrainsIsNeitherSpooledNorLimitsTheWrites(t *testing.T) {
	const ingestRate = 30 << 20
	var budget memoryBudget
	for now := clock.Time(0); now < clock.Time(3*time.Second); now = now.Add(tickInterval) {
		budget.recordAcknowledgement(ingestRate/10, 1500*time.Millisecond, 100*time.Millisecond)
		budget.updateWindow(ingestRate, now)
	}
	budget.waitingBytes.Store(2 * ingestRate)
	require.False(t, budget.isExceeded())
	budget.waitingBytes.Store(10 * ingestRate)
	require.True(t, budget.isExceeded())
	require.False(t, budget.isWindowFull())
}
