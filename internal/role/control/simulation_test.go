package control

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

var seedCount = flag.Uint64("seeds", 8, "number of simulated seeds; `make test-simulation` runs thousands")

const (
	ownRetentionCameraID = "b"

	firstFaultStep = 70
	lastFaultStep  = 270
	maxOutageSteps = 50
	maxRetention   = 100 * time.Minute
	// quietDuration is long enough to end every outage, and to expire and prune the video of the last fault.
	quietDuration = maxOutageSteps*stepDuration + maxRetention + 50*time.Minute
)

// mutation disables one mechanism, which the simulation must then detect.
type mutation string

const (
	withoutMerge        mutation = "merge of the record nodes' state"
	withoutClockSteps   mutation = "record of clock steps"
	withoutRemovalCount mutation = "report of evictions"
	withoutConfirmation mutation = "confirmation of a shorter retention"
)

func newSimulation(t *testing.T, seed uint64, disabled mutation) *simulation {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), etcd: newState(), mutation: disabled}
	s.oracle = oracle{
		epochs: map[epochID][]*trackedSegment{}, holds: map[string]string{},
		confirmedHolds: map[string]bool{}, violations: map[string]string{},
	}
	if seed%3 != 0 {
		s.flagRetention, s.oracle.retention = maxRetention, maxRetention
	}
	s.hasBitrateBurst = seed%3 == 1
	for index := range simulatedNodeCount {
		n := &simulatedNode{simulation: s, name: fmt.Sprint("record-", index), quota: 1 << 20, disk: vfs.NewMemory()}
		if seed%4 == 0 {
			n.quota += int64(index) << 18
		}
		s.nodes = append(s.nodes, n)
		n.start()
		t.Cleanup(n.cutPower)
	}
	s.runControl()
	for _, id := range simulatedCameraIDs {
		result := s.execute(controlclient.Request{PutCameras: &controlclient.PutCamerasRequest{
			Puts: []controlclient.CameraPut{{ID: id, Spec: cluster.CameraSpec{MainURL: id, BitrateMbps: simulatedBitrateMbps}}},
		}}).PutResults[0]
		require.Nil(t, result.Err)
		s.writers = append(s.writers, &simulatedWriterState{camera: result.Camera, end: s.clusterClock.Now()})
	}
	return s
}

func (s *simulation) run() {
	for s.step = 1; s.step <= lastFaultStep+int(quietDuration/stepDuration); s.step++ {
		time.Sleep(stepDuration)
		synctest.Wait()
		s.observeCopies(removedByExpiry)
		if s.step >= firstFaultStep && s.step <= lastFaultStep {
			s.injectFault()
		}
		for _, n := range s.nodes {
			if n.store == nil && !n.isRemoved && s.step >= n.downUntil {
				n.start()
			}
		}
		if s.runControl(); s.leader != nil {
			s.administer()
			s.observeControl()
			s.renewEpochs()
		}
		s.updateNodes()
		s.observeCopies(removedByExpiry)
		for _, w := range s.writers {
			if s.clusterClock != nil {
				s.recordSegment(w)
			}
		}
		if s.leader != nil {
			s.repairSegments()
		}
	}
	s.observeCopies(removedByExpiry)
	s.checkFinalState()
}

func (s *simulation) drawOutageEnd() int { return s.step + 1 + s.random.IntN(maxOutageSteps) }

func (s *simulation) stopControl(until int) {
	s.leader, s.controlDownUntil = nil, max(s.controlDownUntil, until)
}

func (s *simulation) injectFault() {
	n := s.nodes[s.random.IntN(simulatedNodeCount)]
	if s.random.IntN(10) == 0 {
		n.systemImage = n.view
	}
	if s.random.IntN(5) != 0 {
		return
	}
	switch s.random.IntN(11) {
	case 0: // A time server is wrong.
		s.setClocks(s.clusterClock, []time.Duration{0, 0, 3 * time.Minute, time.Hour, 400 * time.Hour, -time.Hour}[s.random.IntN(6)])
	case 1: // The leader changes.
		s.stopControl(s.step)
	case 2:
		s.stopControl(s.drawOutageEnd())
	case 3: // Every machine loses power.
		for _, other := range s.nodes {
			other.cutPower()
		}
		s.stopControl(s.step)
		s.setClocks(nil, s.wallSkew)
		time.Sleep(time.Duration(s.random.IntN(200)) * time.Minute)
	case 4: // A machine boots an old system image before its switch port is up.
		n.cutPower()
		n.view, n.partitionedUntil = n.systemImage, max(n.partitionedUntil, s.step+2)
	case 5: // Every control machine is destroyed.
		s.stopControl(s.step + 1 + s.random.IntN(10))
		s.etcd, s.isRestoreDue, s.flagRetention = newState(), true, s.backup.header.Settings.Retention
	case 6, 7:
		for range 1 + s.random.IntN(3) {
			down := s.nodes[s.random.IntN(simulatedNodeCount)]
			down.cutPower()
			down.downUntil = max(down.downUntil, s.drawOutageEnd())
		}
	case 8:
		for range 1 + s.random.IntN(3) {
			partitioned := s.nodes[s.random.IntN(simulatedNodeCount)]
			partitioned.partitionedUntil = max(partitioned.partitionedUntil, s.drawOutageEnd())
		}
	case 9:
		s.eraseDisk(n)
	case 10:
		if !slices.ContainsFunc(s.nodes, func(other *simulatedNode) bool { return other.isRemoved }) {
			s.eraseDisk(n)
			n.isRemoved = true
		}
	}
}

func (s *simulation) eraseDisk(n *simulatedNode) {
	n.cutPower()
	n.disk = vfs.NewMemory()
	for _, tracked := range s.oracle.segments {
		if tracked.holders[n] {
			s.removeCopy(tracked, n, removedWithDisk)
		}
	}
}

// administer is an admin who makes typos, but confirms only what is true.
func (s *simulation) administer() {
	isQuiet := s.step > lastFaultStep
	if !s.etcd.header.Retention.IsFrozen && (s.step < firstFaultStep || s.step%60 == 0) {
		s.backup = s.etcd.clone()
	}
	for _, n := range s.nodes {
		if node := s.etcd.nodes[n.name]; n.isRemoved && node.DownSince != 0 && !node.IsDeclaredDead() {
			s.execute(controlclient.Request{
				SetNodeState: &controlclient.NodeStateRequest{Node: n.name, State: cluster.NodeRemoved, IsForced: true},
			})
		}
	}
	if s.etcd.header.Retention.IsFrozen && (isQuiet || s.random.IntN(10) == 0) {
		s.requestOwnRetention()
		s.requestRetention(s.oracle.retention, true)
	}
	if (isQuiet || s.random.IntN(30) == 0) && s.isClockRight() {
		s.execute(controlclient.Request{Retention: &controlclient.RetentionRequest{ConfirmClock: new(getTrueTime())}})
	}
	if isQuiet || s.step < firstFaultStep {
		return
	}
	switch draw := s.random.IntN(60); {
	case draw < 6:
		s.changeHold()
	case draw == 6 && s.oracle.retention > 0:
		s.oracle.retention = maxRetention - time.Duration(s.random.IntN(4))*20*time.Minute
		s.oracle.advance()
		s.requestRetention(s.oracle.retention, true)
	case draw > 56 && s.oracle.changesOwnRetention:
		s.oracle.ownRetention = time.Duration(s.random.IntN(5)) * maxRetention / 5
		s.requestOwnRetention()
		s.oracle.advance()
	case draw == 7:
		s.requestRetention(stepDuration, s.mutation == withoutConfirmation)
	}
}

func (s *simulation) requestOwnRetention() {
	if s.oracle.changesOwnRetention {
		spec := s.etcd.cameras[ownRetentionCameraID].Spec
		spec.Retention = s.oracle.ownRetention
		// Admission may refuse a lengthening while nodes are down.
		s.execute(controlclient.Request{PutCameras: &controlclient.PutCamerasRequest{
			Puts: []controlclient.CameraPut{{ID: ownRetentionCameraID, Spec: spec, IsConfirmed: true}},
		}})
		s.oracle.ownRetention = s.etcd.cameras[ownRetentionCameraID].Spec.Retention
	}
}

func (s *simulation) requestRetention(retention time.Duration, isConfirmed bool) {
	s.execute(controlclient.Request{Retention: &controlclient.RetentionRequest{Set: &retention, IsConfirmed: isConfirmed}})
}

// isClockRight reports whether the true time would overstate the age of no unexpired video, which it does for video
// that was recorded while the cluster clock was behind.
func (s *simulation) isClockRight() bool {
	return !slices.ContainsFunc(s.oracle.segments, func(tracked *trackedSegment) bool {
		return s.oracle.isUnexpired(tracked) && tracked.End < tracked.trueTime.Add(-5*time.Second)
	})
}

// changeHold releases a hold or adds one. Half of the new ones are on video that is about to expire.
func (s *simulation) changeHold() {
	o := &s.oracle
	if ids := slices.Sorted(maps.Keys(o.holds)); len(ids) >= 4 || len(ids) > 0 && s.random.IntN(3) == 0 {
		s.execute(controlclient.Request{
			ReleaseHold: &controlclient.HoldRequest{Camera: o.holds[ids[0]], Hold: cluster.Hold{ID: ids[0]}},
		})
		delete(o.holds, ids[0])
		return
	}
	index := o.expiredCount - 6 + s.random.IntN(20)
	if s.random.IntN(2) == 0 {
		index = len(o.segments) - s.random.IntN(100)
	}
	first := o.segments[min(max(index, 0), len(o.segments)-1)]
	hold := cluster.Hold{
		ID: fmt.Sprintf("%04d", s.step), Interval: clock.Interval{Start: first.Start, End: first.Start.Add(3 * stepDuration)},
	}
	if s.execute(controlclient.Request{PutHold: &controlclient.HoldRequest{Camera: first.Camera, Hold: hold}}).Err == nil {
		o.holds[hold.ID], o.heldIntervals = first.Camera, append(o.heldIntervals, hold.Interval)
	}
}

func runSimulation(t *testing.T, seed uint64, disabled mutation) (result oracle) {
	clocktest.Run(t, func(t *testing.T) {
		s := newSimulation(t, seed, disabled)
		s.run()
		result = s.oracle
	})
	return result
}

func TestDeletionSimulationKeepsEveryProperty(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := runSimulation(t, seed, "")
			t.Logf("%d segments, %d confirmed holds, %d lost segments listed", len(result.segments),
				len(result.confirmedHolds), result.listedLossCount)
			require.Empty(t, result.violations)
		})
	}
}

func TestDeletionSimulationWithChangesOfACamerasRetention(t *testing.T) {
	for seed := range *seedCount / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			clocktest.Run(t, func(t *testing.T) {
				s := newSimulation(t, 3*seed+1+seed%2, "") // These seeds have a retention for the cluster.
				s.oracle.changesOwnRetention = true
				s.run()
				require.Empty(t, s.oracle.violations)
			})
		})
	}
}

func TestDeletionSimulationDetectsEachMissingMechanism(t *testing.T) {
	for _, disabled := range []mutation{
		withoutMerge, withoutClockSteps, withoutRemovalCount, withoutConfirmation,
	} {
		t.Run(string(disabled), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(30) {
				if violations := runSimulation(t, seed, disabled).violations; len(violations) > 0 {
					t.Logf("seed %d: %v", seed, violations)
					return
				}
			}
			t.Fatal("no seed violates a property")
		})
	}
}
