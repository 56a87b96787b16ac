package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

// startThreeDomains records 30 cameras on nine record nodes. Each nodeset has all of them.
func startThreeDomains(seed uint64) *simulation {
	s := newSimulation(seed, layout{recordCount: 9, nodesetSize: 9, cameraCount: 30, domainCount: 3})
	s.runFor(3 * time.Second)
	s.maxLag = 0
	return s
}

// silenceDomain cuts the record nodes of a domain off without closing a connection.
func (s *simulation) silenceDomain(domain byte) {
	for _, record := range s.records {
		if s.getDomain(record.name) == domain {
			record.pausedUntil = s.now + forever
		}
	}
}

func (s *simulation) setSyncLatency(latency time.Duration) {
	for _, record := range s.records {
		record.syncLatency = latency
	}
}

func TestSealOfCommittedSegmentsWaitsForNoDisk(t *testing.T) {
	s := startThreeDomains(1)
	for id := range s.captures[0].feeds {
		s.captures[0].feeds[id].next = s.GetClusterTime().Add(forever) // No segment is in flight at the failure.
	}
	s.runFor(time.Second)
	s.setSyncLatency(2 * time.Second)
	s.silenceDomain(0)
	s.failOver()
	s.runFor(500 * time.Millisecond)
	for _, id := range s.cameraIDs {
		require.NotNil(t, s.cameras[id].Epochs[0].Seal, id)
	}

	s.runFor(5 * time.Second)
	for _, id := range s.cameraIDs {
		epoch, domains := s.cameras[id].Epochs[0], map[byte]bool{}
		for _, holder := range s.holders[segmentID{id, epoch.Number, epoch.Seal.LastSequence}] {
			domains[s.getDomain(holder)] = true
		}
		require.True(t, domains[1] && domains[2], "the last segment of %s is in the domains %v", id, domains)
	}
	require.NoError(t, s.violation)
}

// The slow disks raise the age at which a peer is graylisted, and use up the hedges.
func TestSilentDomainIsLeftWithinThePingTimeoutWhileTheOthersAreSlow(t *testing.T) {
	for seed := range uint64(3) {
		s := startThreeDomains(seed + 1)
		s.setSyncLatency(600 * time.Millisecond)
		s.runFor(10 * time.Second)
		s.silenceDomain(0)
		s.runFor(time.Second)
		for _, connection := range s.captures[0].sender.ListConnections() {
			require.True(t, connection.IsGraylisted || s.getDomain(connection.Node) != 0, connection.Node)
		}
		s.setSyncLatency(normalSyncLatency)
		s.runFor(1500 * time.Millisecond)
		requireRecording(t, s)
		require.NoError(t, s.violation)
	}
}

func TestSenderThatIsShortOfCPUSendsTwoCopiesAndStillLeavesAHungDisk(t *testing.T) {
	s := startThreeDomains(1)
	s.captures[0].sender.SetShortOfCPU(true)
	before := s.captures[0].sender.GetCounters()
	for range 30 {
		for _, record := range s.records {
			record.syncLatency = drawItem(s, []time.Duration{1, 1, 1, 6}) * 100 * time.Millisecond
		}
		s.runFor(time.Second)
	}
	s.setSyncLatency(normalSyncLatency)
	s.runFor(time.Second)
	after := s.captures[0].sender.GetCounters()
	require.InDelta(t, 2, float64(after.Writes-before.Writes)/float64(after.Acknowledged-before.Acknowledged), 0.02)

	s.maxLag, s.getMember(0).syncLatency = 0, forever
	s.runFor(5 * time.Second)
	require.Less(t, s.maxLag, 2*time.Second)
}

func TestLateViewRepeatsNoRecovery(t *testing.T) {
	s := startRecording(4, 1)
	open := s.getFirstEpoch()
	s.failOver()
	s.runFor(2 * time.Second)
	requireRecording(t, s)
	late, successor := s.cameras[s.cameraIDs[0]], s.captures[1].sender
	late.Epochs = []cluster.Epoch{open, late.Epochs[1]}

	eventCount := s.eventCount
	successor.SealAbandonedEpochs(late)
	require.Equal(t, eventCount, s.eventCount)

	s.runFor(5 * time.Second)
	eventCount = s.eventCount
	successor.SealAbandonedEpochs(late)
	require.Greater(t, s.eventCount, eventCount, "control has lost the seal")
}
