package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

const forever = time.Hour

func startRecording(recordCount, cameraCount int) *simulation {
	s := newSimulation(1, layout{recordCount: recordCount, nodesetSize: 5, cameraCount: cameraCount})
	s.runFor(3 * time.Second)
	s.maxLag = 0
	return s
}

func (s *simulation) getFirstEpoch() cluster.Epoch { return s.cameras[s.cameraIDs[0]].Epochs[0] }

// getMember returns a member of the first camera's first nodeset. Indexes 0 and 1 hold its segments.
func (s *simulation) getMember(index int) *recordNode {
	for _, record := range s.records {
		if record.name == s.getFirstEpoch().Nodeset[index] {
			return record
		}
	}
	return nil
}

func (s *simulation) failOver() {
	s.captures[0].crashFor(forever)
	for _, id := range s.cameraIDs {
		s.assignOwner(id, s.captures[1])
	}
}

func requireRecording(t *testing.T, s *simulation) {
	t.Helper()
	for _, id := range s.cameraIDs {
		require.Less(t, s.GetClusterTime().Sub(s.acknowledgedUntil[id]), 600*time.Millisecond, id)
	}
}

func requireValidLogs(t *testing.T, s *simulation) {
	t.Helper()
	s.checkFinalState()
	require.NoError(t, s.violation)
}

func TestTakeoverWaitsForNeitherDeadMachineNorHungDisk(t *testing.T) {
	s := startRecording(4, 50)
	s.getMember(0).crashFor(forever)
	s.getMember(2).syncLatency = forever
	s.failOver()
	s.runFor(2 * time.Second)
	requireRecording(t, s)
	requireValidLogs(t, s)
}

func TestRestartedReplicaCountsTowardSealOnceReconciled(t *testing.T) {
	s := startRecording(4, 1)
	s.getMember(2).crashFor(0)
	s.runFor(4 * time.Second)
	s.getMember(0).crashFor(forever)
	s.failOver()
	s.runFor(2 * time.Second)
	requireValidLogs(t, s)
}

func TestSealIsProvisionalWhileTheOnlyCopyIsUnreachable(t *testing.T) {
	s := startRecording(4, 1)
	s.failOver()
	s.getMember(0).mayLoseDisk = true
	s.getMember(0).crashFor(0)
	s.getMember(1).crashFor(10 * time.Second)
	s.runFor(5 * time.Second)
	requireRecording(t, s)
	provisional := *s.getFirstEpoch().Seal
	require.NotZero(t, provisional.ExtendableUntil)

	s.runFor(12 * time.Second)
	require.Greater(t, s.getFirstEpoch().Seal.LastSequence, provisional.LastSequence)
	requireValidLogs(t, s)
}

func TestColdStartRecordsWithoutOneMachine(t *testing.T) {
	s := startRecording(4, 5)
	s.records[0].crashFor(forever)
	s.crashCluster(time.Millisecond)
	s.runFor(5 * time.Second)
	requireRecording(t, s)

	s.records[0].isRemoved = true
	s.runFor(3 * time.Second)
	requireValidLogs(t, s)
}

func TestRollingRestartWithoutControl(t *testing.T) {
	for _, recordCount := range []int{2, 3, 5} {
		s := startRecording(recordCount, 5)
		s.stopControl(forever)
		for _, record := range s.records {
			record.crashFor(100 * time.Millisecond)
			s.runFor(8 * time.Second)
			requireRecording(t, s)
		}
		requireValidLogs(t, s)
	}
}

func TestReplicasWithoutFencesAreRetriedAtBoundedRate(t *testing.T) {
	s := startRecording(3, 1)
	healthyEventCount := s.eventCount
	s.stopControl(forever)
	for _, record := range s.records {
		record.crashFor(0)
	}
	s.runFor(3 * time.Second)
	require.Less(t, s.eventCount-healthyEventCount, 4*healthyEventCount)
}

func TestDrainedReplicaCostsNoLag(t *testing.T) {
	s := startRecording(3, 20)
	s.runFor(20 * time.Millisecond) // lets the pending writes finish, because Drain would wait for them
	s.getMember(0).replica.Drain()
	s.runFor(2 * time.Second)
	require.Less(t, s.maxLag, 100*time.Millisecond)
	requireValidLogs(t, s)
}

func TestRolloverCostsNoLag(t *testing.T) {
	s := startRecording(3, 1)
	s.addRecordNode()
	s.markOutdated(s.cameraIDs[0])
	s.runFor(3 * time.Second)
	require.Len(t, s.cameras[s.cameraIDs[0]].Epochs, 2)
	require.Len(t, s.cameras[s.cameraIDs[0]].Epochs[1].Nodeset, 4)
	require.Less(t, s.maxLag, 100*time.Millisecond)
	requireValidLogs(t, s)
}

func TestTwoRecordMachinesResumeWhenOneIsReplaced(t *testing.T) {
	for _, doesOwnerFail := range []bool{false, true} {
		s := startRecording(2, 1)
		s.records[0].crashFor(forever)
		failedAt := s.GetClusterTime()
		if doesOwnerFail {
			s.failOver()
		}
		s.runFor(5 * time.Second)
		require.Less(t, s.acknowledgedUntil[s.cameraIDs[0]], failedAt)
		require.Nil(t, s.getFirstEpoch().Seal)

		s.addRecordNode()
		s.markOutdated(s.cameraIDs[0])
		s.records[0].isRemoved = doesOwnerFail // A successor cannot tell a dead member from one that is cut off.
		s.runFor(6 * time.Second)
		requireValidLogs(t, s)
	}
}

func TestRemovedCameraIsSealedAfterItsOwnerRestarts(t *testing.T) {
	s := startRecording(3, 1)
	s.captures[0].crashFor(0)
	camera := s.cameras[s.cameraIDs[0]]
	camera.Owner, camera.RemovedAt = "", s.GetClusterTime()
	s.cameras[camera.ID] = camera
	s.runFor(time.Second)
	s.captures[0].sender.SealAbandonedEpochs(camera)
	s.runFor(time.Second)
	require.GreaterOrEqual(t, s.getFirstEpoch().Seal.End, s.acknowledgedUntil[camera.ID])
}

func TestSuccessorThatCannotSealLeavesTheOwnerWriting(t *testing.T) {
	s := startRecording(4, 1)
	for index := range 2 {
		s.blockPath(s.captures[1].name, s.getMember(2+index).name, 10*time.Second)
	}
	s.assignOwner(s.cameraIDs[0], s.captures[1])
	s.runFor(9 * time.Second)
	requireRecording(t, s)

	s.runFor(10 * time.Second)
	require.NotNil(t, s.getFirstEpoch().Seal)
	requireValidLogs(t, s)
}

func TestSuccessorThatCannotRecordLeavesTheOwnerWriting(t *testing.T) {
	s := newSimulation(1, layout{recordCount: 12, nodesetSize: 3, cameraCount: 1})
	s.runFor(3 * time.Second)
	for _, record := range s.records {
		if !slices.Contains(s.getFirstEpoch().Nodeset[:2], record.name) {
			s.blockPath(s.captures[1].name, record.name, forever)
		}
	}
	s.assignOwner(s.cameraIDs[0], s.captures[1])
	s.runFor(9 * time.Second)
	require.Len(t, s.cameras[s.cameraIDs[0]].Epochs, 2)
	requireRecording(t, s)
}

func TestOwnerOfTwoMembersAcknowledgesNothingPastASealWhenOneRestartsWithoutControl(t *testing.T) {
	s := startRecording(2, 1)
	owner, successor, restarted := s.captures[0], s.captures[1], s.records[0]
	s.blockPath(controlName, owner.name, forever)
	s.blockPath(owner.name, controlName, forever)
	s.blockPath(successor.name, s.records[1].name, forever)
	s.runFor(100 * time.Millisecond)
	owner.pausedUntil = s.now + 5*time.Second
	s.addRecordNode()
	s.assignOwner(s.cameraIDs[0], successor)
	s.runFor(4 * time.Second)
	s.blockPath(restarted.name, controlName, forever)
	restarted.crashFor(0)
	s.runFor(10 * time.Second)
	require.NoError(t, s.violation)

	clear(s.blockedUntil)
	s.runFor(15 * time.Second)
	requireValidLogs(t, s)
}
