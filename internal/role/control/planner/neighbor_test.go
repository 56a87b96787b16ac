package planner

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/cluster"
)

func TestLackOfADetectorMovesOnlyCamerasThatAnotherNodeCanAnalyze(t *testing.T) {
	for _, analyzingCount := range []int{1, 3} {
		s := newSimulation(threeNodes, 1, 20, 0, false)
		for _, c := range s.cameras[analyzingCount:] {
			c.stored.Spec.Detector, c.stored.Spec.SubURL, c.allowsOneSession = cluster.DetectorMotion, "", true
			s.state.SetCamera(&c.stored)
		}
		s.runUntil(5)
		s.byName[s.cameras[0].stored.Owner].lacksDetector = true
		s.runUntil(20)
		for index, c := range s.cameras {
			assert.Equal(t, index == 0 && analyzingCount > 1, c.stored.LastMove.Reason == cluster.MoveOwnerFailing, index)
		}
	}
}

// listMovedCameras plans 10 s for two nodes with the cameras 0 to 2 and 3 to 5. Cameras 0 and 3 have half of their
// node's bitrate, camera 2 allows one session, camera 5 sends a candidate nothing for 7 s, and the others are timely.
func listMovedCameras(ownerSessions map[int]cluster.SessionReport) (moved []int) {
	state, assignments := NewState(), map[string]Assignment{}
	for _, name := range []string{"0", "1"} {
		state.SetNode(cluster.Node{
			Name: name, Machine: name, Role: cluster.RoleCapture, State: cluster.NodeActive,
			Capacity: cluster.Capacity{Cores: 4, SetupSlotCount: 1},
		})
	}
	for index, mbps := range []float64{8, 4, 4, 8, 4, 4} {
		id, owner := fmt.Sprint(index), fmt.Sprint(index/3)
		assignments[id] = Assignment{Owner: owner}
		state.SetCamera(&cluster.Camera{ID: id, Owner: owner, Spec: cluster.CameraSpec{BitrateMbps: mbps}})
	}
	var changeStep int
	for step := range 100 {
		now, reports := toTime(float64(step)/10), map[string]Report{}
		for _, name := range []string{"0", "1"} {
			reports[name] = Report{
				NodeReport: cluster.NodeReport{Capture: &cluster.CaptureReport{}}, ReceivedAt: now, Uptime: time.Hour,
			}
		}
		for index := range len(assignments) {
			addSession := func(name string, session cluster.SessionReport) {
				session.Camera, session.IsConnected = fmt.Sprint(index), !session.IsRefused
				reports[name].Capture.Sessions = append(reports[name].Capture.Sessions, session)
			}
			assignment := assignments[fmt.Sprint(index)]
			if assignment.Owner == fmt.Sprint(index/3) {
				addSession(assignment.Owner, ownerSessions[index])
			}
			if assignment.Candidate != "" && index == 5 && step < changeStep+70 {
				addSession(assignment.Candidate, cluster.SessionReport{IsSilent: true, ReceiveDelay: time.Second})
			} else if assignment.Candidate != "" {
				addSession(assignment.Candidate, cluster.SessionReport{FirstKeyframe: 1, IsRefused: index == 2})
			}
		}
		for _, change := range Plan(state, reports, now) {
			assignments[change.Camera], changeStep = change.Assignment, step
		}
	}
	for index := range len(assignments) {
		if assignments[fmt.Sprint(index)].Owner != fmt.Sprint(index/3) {
			moved = append(moved, index)
		}
	}
	return moved
}

func TestLateCamerasCostTheirNeighborsNoVideo(t *testing.T) {
	late := cluster.SessionReport{ReceiveDelay: time.Second}
	assert.Equal(t, []int{0}, listMovedCameras(map[int]cluster.SessionReport{0: late}))
	assert.Equal(t, []int{0, 1}, listMovedCameras(map[int]cluster.SessionReport{0: late, 1: late}))
	assert.Equal(t, []int{0, 2}, listMovedCameras(map[int]cluster.SessionReport{0: late, 2: late}))
}

func TestTrialWaitsForACameraThatSendsNothingBeforeItsKeyframe(t *testing.T) {
	assert.Equal(t, []int{5}, listMovedCameras(map[int]cluster.SessionReport{5: {ReceiveDelay: time.Minute}}))
	assert.Empty(t, listMovedCameras(map[int]cluster.SessionReport{5: {ReceiveDelay: time.Minute, IsSilent: true}}))
}

func TestNodeWithSlowStorageTakesNoCamerasFromOneWithAFullSpool(t *testing.T) {
	spooling := cluster.SessionReport{StorageWait: 15 * time.Second}
	blocked := cluster.SessionReport{StorageWait: 20 * time.Second, ReceiveDelay: 2 * time.Second, IsBackpressured: true}
	assert.Empty(t, listMovedCameras(map[int]cluster.SessionReport{0: blocked, 1: blocked, 3: spooling, 4: spooling}))
	cutOff := cluster.SessionReport{StorageWait: 15 * time.Second, ReceiveDelay: 2 * time.Second}
	assert.Equal(t, []int{0, 1},
		listMovedCameras(map[int]cluster.SessionReport{0: cutOff, 1: cutOff, 3: spooling, 4: spooling}))
}

func TestRebalancingMovesNoCameraThatAllowsOneSession(t *testing.T) {
	s := newSimulation(threeNodes, 1, 40, 0, false)
	s.setState(s.nodes[0], cluster.NodeDraining)
	s.runUntil(15)
	for _, c := range s.cameras {
		c.allowsOneSession = true
	}
	s.setState(s.nodes[0], cluster.NodeActive)
	s.runUntil(40)
	assert.Zero(t, s.countOwned(s.nodes[0]))
}
