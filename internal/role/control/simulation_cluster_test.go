package control

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/role/record/coded"
	"github.com/faircam/faircam/internal/role/record/retention"
	"github.com/faircam/faircam/internal/role/record/volume"
)

// The simulation of deletion runs the product's controller, clock choice, placement, etcd encoding, views, retention
// follower, volume store and repair planner on a fake clock. It models only the network, failure detection and the
// writer. A step is one minute, in which each camera records one segment.
const (
	stepDuration       = time.Minute
	simulatedNodeCount = 6
	simulatedWriter    = "capture-0"
)

// simulatedNode is a record machine.
type simulatedNode struct {
	*simulation
	name     string
	quota    int64
	disk     *vfs.Memory
	store    *volume.Store // nil while the node is down
	follower *retention.Follower
	// view is on the system disk, and systemImage is an old copy of it.
	view, systemImage           controlclient.ControlSnapshot
	incarnation                 int
	downUntil, partitionedUntil int
	isRemoved                   bool
}

type simulation struct {
	t      *testing.T
	random *rand.Rand
	step   int
	nodes  []*simulatedNode
	oracle oracle

	leader *controller // nil while control is down
	// etcd has what the leaders have committed, decoded from its entries.
	etcd, backup                   state
	flagRetention                  time.Duration
	controlDownUntil, electionStep int
	isRestoreDue                   bool
	// clusterClock is nil from a power cut until a leader has chosen the clock.
	clusterClock *clock.Clock
	// clockMutex guards the changes of clusterClock and wallSkew, which the stores' goroutines read.
	clockMutex sync.Mutex
	wallSkew   time.Duration
	writers    []*simulatedWriterState
	mutation   mutation
	// hasBitrateBurst means that the cameras exceed their declared bitrate after the last fault. That fills the disks
	// while no change of a node triggers an audit.
	hasBitrateBurst bool
}

func (n *simulatedNode) isConnected() bool {
	return n.store != nil && n.step >= n.partitionedUntil && n.leader != nil
}

func (s *simulation) setClocks(clusterClock *clock.Clock, wallSkew time.Duration) {
	s.clockMutex.Lock()
	defer s.clockMutex.Unlock()
	s.clusterClock, s.wallSkew = clusterClock, wallSkew
}

func (n *simulatedNode) start() {
	var err error
	n.store, err = volume.Open(volume.Options{
		Directories: []string{"/disk"}, QuotaBytes: n.quota, FS: n.disk, Now: func() clock.Time {
			n.clockMutex.Lock()
			defer n.clockMutex.Unlock()
			if n.clusterClock == nil { // A node has only its wall clock until a leader has chosen the cluster's.
				return getTrueTime().Add(n.wallSkew)
			}
			return n.clusterClock.Now()
		},
	})
	require.NoError(n.t, err)
	n.follower, err = retention.NewFollower(n.name, n.store, coded.NewIndex(n.store))
	require.NoError(n.t, err)
	n.incarnation++
}

// cutPower keeps only what the node has synced.
func (n *simulatedNode) cutPower() {
	if n.store != nil {
		n.disk = n.disk.Crash(nil)
		_ = n.store.Close() // It writes to the discarded disk.
		n.store = nil
	}
}

// GetControlSnapshot implements retention.Control.
func (n *simulatedNode) GetControlSnapshot() controlclient.ControlSnapshot { return n.view }

// MergeControlSnapshot implements retention.Control.
func (n *simulatedNode) MergeControlSnapshot(_ context.Context, snapshot controlclient.ControlSnapshot) error {
	if !n.isConnected() {
		return controlclient.ErrUnavailable
	}
	if n.mutation != withoutMerge {
		n.execute(controlclient.Request{Caller: n.name, CallerRole: cluster.RoleRecord, MergeControlSnapshot: &snapshot})
	}
	n.receiveView()
	return nil
}

func (n *simulatedNode) receiveView() {
	n.view = controlclient.ControlSnapshot{Revision: n.etcd.header.Revision, Settings: n.etcd.header.Settings}
	for _, id := range simulatedCameraIDs {
		if projected := projectCamera(n.etcd.cameras[id], n.name, cluster.RoleRecord); projected != nil {
			n.view.Cameras = append(n.view.Cameras, projected)
		}
	}
}

func (n *simulatedNode) buildHeartbeat() *controlclient.Heartbeat {
	disk := n.store.GetStatus()[0]
	report := &cluster.RecordReport{
		UsedBytes: disk.UsedBytes, CapacityBytes: disk.LimitBytes, AvailableBytes: disk.AvailableBytes,
		HeldBytes: disk.HeldBytes, OldestVideo: disk.OldestVideo,
	}
	n.follower.AddToReport(report)
	if n.mutation == withoutRemovalCount {
		report.RemovalCount = 0
	}
	heartbeat := &controlclient.Heartbeat{
		Name: n.name, Incarnation: fmt.Sprint(n.incarnation), Report: cluster.NodeReport{Record: report},
		Registration: &cluster.Node{
			Name: n.name, Machine: n.name, Role: cluster.RoleRecord, FormatVersion: cluster.FormatVersion,
			Capacity: cluster.Capacity{DiskBytes: disk.CapacityBytes, IsFull: disk.AvailableBytes < disk.CapacityBytes/100},
		},
		Time: getTrueTime().Add(n.wallSkew),
	}
	if n.clusterClock != nil {
		heartbeat.WallClockOffset = heartbeat.Time.Sub(n.clusterClock.Now())
		heartbeat.Time, heartbeat.Synchronized = n.clusterClock.Now(), true
	}
	return heartbeat
}

func getTrueTime() clock.Time { return clock.FromStd(time.Now()) }

func (s *simulation) findNode(name string) *simulatedNode {
	return s.nodes[slices.IndexFunc(s.nodes, func(n *simulatedNode) bool { return n.name == name })]
}

// electLeader does what leader.loadState does.
func (s *simulation) electLeader() {
	leaderClock := s.clusterClock
	if leaderClock == nil {
		leaderClock = clock.New()
		leaderClock.SetWallSkew(s.wallSkew)
		leaderClock.AssumeWallOffset(0)
	}
	monitor := newMonitor("control-0", "control-0", leaderClock, slog.New(slog.DiscardHandler))
	if s.clusterClock == nil {
		monitor.chooseWallClock(0)
		monitor.timekeeping.isMeasured = s.mutation == withoutClockSteps
	}
	metrics := newMetrics(&server{env: &node.Env{Metrics: prometheus.NewRegistry()}})
	s.leader = newController(s.etcd.clone(), Config{NodesetSize: 4, Retention: cluster.Retention(s.flagRetention)},
		monitor, metrics, func() map[string]bool { return nil })
	s.leader.auditor.fetchInventories = func(member cluster.Node,
		queries []controlclient.InventoryQuery) ([]controlclient.EpochInventory, error) {
		if n := s.findNode(member.Name); n.isConnected() {
			return n.follower.ListInventories(queries), nil
		}
		return nil, controlclient.ErrUnavailable
	}
	s.commit()
	monitor.publishClock()
	s.setClocks(leaderClock, s.wallSkew)
	s.electionStep = s.step
}

func (s *simulation) commit() {
	entries, err := s.leader.store.takeEntries()
	require.NoError(s.t, err)
	for _, entry := range entries {
		require.NoError(s.t, s.etcd.applyEntry(entry))
	}
}

func (s *simulation) execute(request controlclient.Request) controlclient.Response {
	if request.CallerRole == "" {
		request.CallerRole = cluster.RoleGateway
	}
	response := s.leader.executeRequest(&request)
	s.commit()
	return response
}

// exchangeHeartbeats replaces the failure detector by the truth.
func (s *simulation) exchangeHeartbeats() {
	monitor := s.leader.members.monitor
	monitor.clock.SetWallSkew(s.wallSkew)
	for _, n := range s.nodes {
		if n.isConnected() {
			monitor.recordHeartbeat(n.buildHeartbeat())
		}
		if health := monitor.nodes[n.name]; health != nil {
			health.isSuspected = !n.isConnected()
		}
	}
	monitor.recordHeartbeat(&controlclient.Heartbeat{
		Name: simulatedWriter, Incarnation: "1", Time: getTrueTime().Add(s.wallSkew),
		Registration: &cluster.Node{Name: simulatedWriter, Machine: simulatedWriter, Role: cluster.RoleCapture, FormatVersion: cluster.FormatVersion},
	})
	monitor.steerClock(time.Now())
	s.leader.members.reconcileNodes()
	s.commit()
}

func (s *simulation) runControl() {
	if s.step < s.controlDownUntil {
		return
	}
	if s.leader == nil {
		s.electLeader()
	}
	s.exchangeHeartbeats()
	if s.isRestoreDue {
		if s.random.IntN(2) == 0 { // Record nodes can reach the new leader before the backup does.
			s.updateNodes()
		}
		s.restoreBackup()
	}
	for range 2 { // The first call starts an audit, and the second applies it.
		s.leader.maintainDiskSpace()
		s.leader.maintainExpiry()
		synctest.Wait()
		s.commit()
	}
	s.leader.members.completeDecommissions()
	s.leader.nodesets.markOutdatedNodesets()
	s.commit()
}

func (s *simulation) restoreBackup() {
	request := &controlclient.RecoverRequest{FromBackup: true}
	for _, n := range s.nodes {
		request.Nodes = append(request.Nodes, s.backup.nodes[n.name])
	}
	for _, id := range simulatedCameraIDs {
		request.Cameras = append(request.Cameras, s.backup.cameras[id])
	}
	require.Nil(s.t, s.execute(controlclient.Request{Recover: request}).Err)
	s.isRestoreDue = false
	s.recoverWriters()
	s.exchangeHeartbeats()
}

func (s *simulation) updateNodes() {
	for _, n := range s.nodes {
		if n.isConnected() {
			n.receiveView()
		}
		if n.store != nil {
			_ = n.follower.Update(s.t.Context(), n) // It fails while the node is cut off.
		}
	}
	synctest.Wait()
}
