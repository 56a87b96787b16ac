package control_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	// maxHeartbeatGap is exceeded only if the host stalls a node. A running one starts a heartbeat at
	// least every 400 ms, whatever the control nodes do.
	maxHeartbeatGap = 700 * time.Millisecond
	// maxMoveDelay is how long after such a gap the leader may still act on it.
	maxMoveDelay = 2 * time.Second
)

// heartbeatLog records when a node starts its heartbeats.
type heartbeatLog struct {
	mutex      sync.Mutex
	startTimes []time.Time
}

func (l *heartbeatLog) recordHeartbeat() cluster.NodeReport {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startTimes = append(l.startTimes, time.Now())
	return cluster.NodeReport{}
}

// hasGap reports whether a gap above maxHeartbeatGap overlaps the interval from start to end.
func (l *heartbeatLog) hasGap(start, end time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	times := append(slices.Clone(l.startTimes), time.Now())
	for index, next := range times[1:] {
		if previous := times[index]; next.Sub(previous) > maxHeartbeatGap && previous.Before(end) && next.After(start) {
			return true
		}
	}
	return false
}

// moveChecker fails a test when a camera changes other than by a trial, unless a gap in a capture node's
// heartbeats explains it.
type moveChecker struct {
	*testCluster
	logs    map[string]*heartbeatLog // by capture node
	cameras []cluster.Camera         // as last checked
}

// startMoveChecker adds capture nodes and cameras, and checks the cameras until stop is called.
func (c *testCluster) startMoveChecker(captureCount, cameraCount int) (stop func()) {
	checker := &moveChecker{testCluster: c, logs: map[string]*heartbeatLog{}}
	for index := range captureCount {
		name := fmt.Sprint("capture-", index)
		checker.logs[name] = &heartbeatLog{}
		c.addNode(name, cluster.RoleCapture, controlclient.Options{Report: checker.logs[name].recordHeartbeat})
	}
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
		requireCall(c.t, c.Admin.SyncView)
		require.Len(c.t, c.Admin.ListCameras(), cameraCount)
		checker.checkCameras()
	}
}

func (m *moveChecker) checkCameras() {
	for index, expected := range m.cameras {
		actual, _ := m.Admin.GetCamera(expected.ID)
		// A revision is the cluster time of the change in microseconds.
		if actual.Revision > expected.Revision && m.isMoveExplained(expected.Owner, actual.Owner,
			time.UnixMicro(actual.Revision)) {
			m.t.Logf("a heartbeat gap explains the move of %s from %s to %s", actual.ID, expected.Owner, actual.Owner)
			expected.Owner, expected.Revision = actual.Owner, actual.Revision
		}
		expected.Candidate, expected.Revision, expected.LastMove = actual.Candidate, actual.Revision, actual.LastMove
		assert.Equal(m.t, expected, actual)
		m.cameras[index] = actual
	}
}

// isMoveExplained reports whether source was silent at movedAt, or rebalancing may be refilling a
// destination that was silent earlier.
func (m *moveChecker) isMoveExplained(source, destination string, movedAt time.Time) bool {
	const stablePeriod = 10 * time.Second
	sourceNode, _ := m.Admin.GetNode(source)
	return m.logs[source].hasGap(movedAt.Add(-maxMoveDelay), movedAt) ||
		sourceNode.DownSince == 0 && m.logs[destination].hasGap(time.Time{}, movedAt.Add(-stablePeriod))
}
