package planner

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/cluster"
)

// planStorageOutage returns the first plan for three nodes, of which ownerCount have six cameras each. The first
// affectedCount cannot reach the record nodes in unreachable, and the cameras of the first lateCount wait for storage.
func planStorageOutage(ownerCount, affectedCount, lateCount int, unreachable ...string) []Change {
	state, reports, now := NewState(), map[string]Report{}, toTime(10)
	for nodeIndex := range 3 {
		name, capture := fmt.Sprint("capture-", nodeIndex), &cluster.CaptureReport{}
		state.SetNode(cluster.Node{
			Name: name, Machine: name, Role: cluster.RoleCapture, State: cluster.NodeActive,
			Capacity: cluster.Capacity{Cores: 4, SetupSlotCount: 1, NetworkBytesPerSecond: 1e9},
		})
		if nodeIndex < affectedCount {
			capture.UnreachableRecordNodes = unreachable
		}
		for index := 0; index < 6 && nodeIndex < ownerCount; index++ {
			id := fmt.Sprint(name, "-camera-", index)
			state.SetCamera(&cluster.Camera{
				ID: id, Owner: name, Spec: cluster.CameraSpec{BitrateMbps: 4}, LastEpoch: 1,
				Epochs: []cluster.Epoch{{Number: 1, Owner: name, Nodeset: []string{"a", "b", "c", "d"}}},
			})
			if nodeIndex < lateCount {
				capture.Sessions = append(capture.Sessions,
					cluster.SessionReport{Camera: id, IsConnected: true, StorageWait: 5 * time.Second})
			}
		}
		reports[name] = Report{NodeReport: cluster.NodeReport{Capture: capture}, ReceivedAt: now, Uptime: time.Hour}
	}
	return Plan(state, reports, now)
}

func TestFailedRecordNodesMoveNoCamera(t *testing.T) {
	assert.Empty(t, planStorageOutage(3, 2, 1, "a", "b"))
	assert.Len(t, planStorageOutage(3, 1, 1, "a", "b"), 6, "only the owner is cut off")
	assert.Len(t, planStorageOutage(3, 3, 1, "a"), 6, "one failed member explains no wait")
}

func TestIdleNodeIsNotRefilledDuringAStorageOutage(t *testing.T) {
	assert.Empty(t, planStorageOutage(2, 0, 2))
	assert.NotEmpty(t, planStorageOutage(2, 0, 0))
}
