package control_test

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	// minHostStall is the shortest stall of the test process that can make its capture nodes look dead.
	minHostStall = 300 * time.Millisecond
	// maxMoveDelay is how long after such a stall the leader may still act on it.
	maxMoveDelay = 2 * time.Second
)

// stallLog records when a goroutine that only sleeps has woken, so no product code can cause a gap in it.
type stallLog struct {
	mutex     sync.Mutex
	wakeTimes []time.Time
}

func (l *stallLog) run(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = concurrency.Sleep(ctx, pollInterval) {
		l.mutex.Lock()
		l.wakeTimes = append(l.wakeTimes, time.Now())
		l.mutex.Unlock()
	}
}

// hasStall reports whether a stall of over minHostStall overlaps the interval from start to end.
func (l *stallLog) hasStall(start, end time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	times := append(slices.Clone(l.wakeTimes), time.Now())
	for index, next := range times[1:] {
		if previous := times[index]; next.Sub(previous) > minHostStall && previous.Before(end) && next.After(start) {
			return true
		}
	}
	return false
}

// moveChecker fails a test when a camera changes other than by a trial, unless the host has stalled the capture nodes.
type moveChecker struct {
	*testCluster
	stalls  stallLog
	cameras []cluster.Camera // as last checked
	// lostCounts is, by node name, how many fewer cameras it owns than at the start.
	lostCounts map[string]int
}

// startMoveChecker adds capture nodes and cameras, and checks the cameras until stop is called.
func (c *testCluster) startMoveChecker(captureCount, cameraCount int) (stop func()) {
	checker := &moveChecker{testCluster: c, lostCounts: map[string]int{}}
	var stallGroup sync.WaitGroup
	c.t.Cleanup(stallGroup.Wait)
	stallGroup.Go(func() { checker.stalls.run(c.t.Context()) })
	c.addDataNodes(captureCount, 0)
	c.putCameras(cameraCount)
	require.NoError(c.t, c.Admin.SyncView(c.t.Context()))
	checker.cameras = c.Admin.ListCameras()
	require.Len(c.t, checker.cameras, cameraCount)

	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	c.t.Cleanup(group.Wait)
	group.Go(func() {
		for concurrency.Sleep(ctx, 20*time.Millisecond) {
			checker.checkCameras()
		}
	})
	return func() {
		cancel()
		group.Wait()
		require.NoError(c.t, c.Admin.SyncView(c.t.Context()))
		require.Len(c.t, c.Admin.ListCameras(), cameraCount)
		checker.checkCameras()
	}
}

func (m *moveChecker) checkCameras() {
	for index, expected := range m.cameras {
		actual, _ := m.Admin.GetCamera(expected.ID)
		// A revision is the cluster time of the change in microseconds.
		if actual.Revision > expected.Revision && actual.Owner != expected.Owner &&
			m.explainMove(expected.Owner, actual.Owner, time.UnixMicro(actual.Revision)) {
			m.t.Logf("a stall of the host explains the move of %s from %s to %s", actual.ID, expected.Owner, actual.Owner)
			expected.Owner, expected.Revision = actual.Owner, actual.Revision
		}
		expected.Candidate, expected.Revision, expected.LastMove = actual.Candidate, actual.Revision, actual.LastMove
		assert.Equal(m.t, expected, actual)
		m.cameras[index] = actual
	}
}

// explainMove reports whether the host stalled just before movedAt, or rebalancing replaces a camera that destination
// lost in an earlier stall.
func (m *moveChecker) explainMove(source, destination string, movedAt time.Time) bool {
	const stablePeriod = 10 * time.Second
	sourceNode, _ := m.Admin.GetNode(source)
	isRefill := m.lostCounts[destination] > 0 && m.lostCounts[source] < 0 && sourceNode.DownSince == 0 &&
		m.stalls.hasStall(time.Time{}, movedAt.Add(-stablePeriod))
	if !isRefill && !m.stalls.hasStall(movedAt.Add(-maxMoveDelay), movedAt) {
		return false
	}
	m.lostCounts[source]++
	m.lostCounts[destination]--
	return true
}
