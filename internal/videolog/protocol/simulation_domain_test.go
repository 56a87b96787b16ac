package protocol_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// getDomain returns the rack of a capture or record node, whose name ends with its index.
func (s *simulation) getDomain(name string) byte {
	return (name[len(name)-1] - '0') % byte(s.domainCount)
}

// drawEpoch returns a spanning epoch if the cluster has domains. In a random run it sometimes returns a
// plain one, as control does while only one domain is up.
func (n *captureNode) drawEpoch() cluster.Epoch {
	epoch := cluster.Epoch{Owner: n.name, Nodeset: n.drawNodeset()}
	if n.domainCount == 0 || n.faultRates != (faultRates{}) && n.drawBool(0.1) {
		return epoch
	}
	for _, member := range epoch.Nodeset {
		epoch.Domains = append(epoch.Domains, n.getDomain(member))
	}
	if !epoch.HasWriteQuorum(epoch.Nodeset) {
		epoch.Domains = nil
	}
	return epoch
}

// changeOwnEpoch makes a writer accept two copies in one domain, while its successors do not expect that.
func (m mutation) changeOwnEpoch(epoch cluster.Epoch) cluster.Epoch {
	if m == withoutWriteDomains {
		epoch.Domains = nil
	}
	return epoch
}

func (s *simulation) checkAcknowledgedDomains(header segment.Header) {
	camera := s.cameras[header.Camera]
	if epoch, _ := camera.GetEpoch(header.Epoch); epoch.Domains != nil && s.mutation == "" {
		holders := s.holders[getSegmentID(header)]
		s.requireTrue(slices.ContainsFunc(holders, func(name string) bool {
			return s.getDomain(name) != s.getDomain(holders[0])
		}), "%v is acknowledged with copies only on %v", getSegmentID(header), holders)
	}
}

// checkSealedDomains requires two domains for each segment of a seal, which acknowledges the tail.
func (s *simulation) checkSealedDomains(camera string, epoch cluster.Epoch, seal cluster.Seal) {
	domains := map[int]bool{}
	for _, record := range s.records {
		if epoch.Domains != nil && !record.isRemoved && slices.Contains(epoch.Nodeset, record.name) {
			domains[epoch.GetDomainIndex(record.name)] = true
		}
	}
	if len(domains)-s.maxFailedDomainCount < cluster.WriteCopyCount {
		return
	}
	for sequence := uint64(1); sequence <= seal.LastSequence; sequence++ {
		s.checkAcknowledgedDomains(s.written[segmentID{camera, epoch.Number, sequence}])
	}
}

func (s *simulation) listFaults() []func(*simulation, time.Duration) {
	if s.domainCount == 0 {
		return faults
	}
	drawDomain := func() byte { return byte(s.random.IntN(s.domainCount)) }
	return append(slices.Clone(faults),
		func(s *simulation, duration time.Duration) { s.cutPower(drawDomain(), duration) },
		func(s *simulation, duration time.Duration) { s.partitionDomain(drawDomain(), duration) },
		(*simulation).restartBesidePartitionedOwner)
}

// moveCamerasFrom gives the cameras of a domain's capture nodes to one in the next domain.
func (s *simulation) moveCamerasFrom(domain byte) {
	for _, id := range s.cameraIDs {
		if s.getDomain(s.cameras[id].Owner) == domain {
			s.assignOwner(id, s.captures[(int(domain)+1)%s.domainCount])
		}
	}
}

func (s *simulation) cutPower(domain byte, downtime time.Duration) {
	for _, record := range s.records {
		if s.getDomain(record.name) == domain {
			record.crashFor(downtime)
		}
	}
	for _, capture := range s.captures {
		if s.getDomain(capture.name) == domain {
			capture.crashFor(downtime)
		}
	}
	s.moveCamerasFrom(domain)
}

// partitionDomain cuts a rack off. Its owners keep running, reach its record nodes and are replaced.
func (s *simulation) partitionDomain(domain byte, duration time.Duration) {
	isInside := func(p *process) bool { return p.name != controlName && s.getDomain(p.name) == domain }
	for _, source := range s.listProcesses() {
		for _, destination := range s.listProcesses() {
			if isInside(source) != isInside(destination) {
				s.blockPath(source.name, destination.name, duration)
			}
		}
	}
	s.moveCamerasFrom(domain)
}

// restartBesidePartitionedOwner lets a partitioned owner reach one fenced record node of another rack,
// which has restarted and cannot relearn its fences from control.
func (s *simulation) restartBesidePartitionedOwner(duration time.Duration) {
	owner, record := s.cameras[drawItem(s, s.cameraIDs)].Owner, drawItem(s, s.records)
	s.partitionDomain(s.getDomain(owner), maxFaultDuration)
	s.blockPath(record.name, controlName, maxFaultDuration)
	s.scheduleEvent(duration/2, func() {
		record.crashFor(0)
		s.blockPath(owner, record.name, 0)
		s.blockPath(record.name, owner, 0)
	})
}

func newRandomDomainSimulation(seed uint64, m mutation) *simulation {
	sizes := [][3]int{{3, 3, 2}, {4, 4, 2}, {6, 5, 2}, {6, 5, 3}, {6, 6, 3}, {9, 4, 3}}[seed%6]
	return newSimulation(seed, layout{
		recordCount: sizes[0], nodesetSize: sizes[1], domainCount: sizes[2], cameraCount: 2, mutation: m,
	})
}

func TestSimulationWithDomains(t *testing.T) { runSeeds(t, *seedCount, newRandomDomainSimulation) }

func TestSimulationDetectsAcknowledgementInOneDomain(t *testing.T) {
	for seed := uint64(1); seed <= 200; seed++ {
		err := newRandomDomainSimulation(seed, withoutWriteDomains).runRandomFaults()
		if err != nil && strings.Contains(err.Error(), "lost:") {
			t.Logf("seed %d: %v", seed, err)
			return
		}
	}
	t.Fatal("no seed up to 200 loses a segment")
}

func TestRecordingContinuesWithoutOneOfThreeDomains(t *testing.T) {
	for name, injectFault := range map[string]func(*simulation, byte, time.Duration){
		"power loss": (*simulation).cutPower, "partition": (*simulation).partitionDomain,
	} {
		for domain := range byte(3) {
			t.Run(name, func(t *testing.T) {
				s := newSimulation(1, layout{recordCount: 6, nodesetSize: 5, domainCount: 3, cameraCount: 20})
				s.runFor(3 * time.Second)
				injectFault(s, domain, 20*time.Second)
				s.runFor(3 * time.Second)
				requireRecording(t, s)
				s.runFor(30 * time.Second)
				requireValidLogs(t, s)
			})
		}
	}
}

func TestWriterWithOneDomainLeftWaitsForAPlainEpoch(t *testing.T) {
	s := newSimulation(1, layout{recordCount: 4, nodesetSize: 4, domainCount: 2, cameraCount: 1})
	s.runFor(3 * time.Second)
	s.cutPower(1, forever)
	s.runFor(2 * time.Second)
	require.Greater(t, s.GetClusterTime().Sub(s.acknowledgedUntil[s.cameraIDs[0]]), 1900*time.Millisecond)
	s.domainCount = 0
	s.markOutdated(s.cameraIDs[0])
	s.runFor(3 * time.Second)
	requireRecording(t, s)
	requireValidLogs(t, s)
}

func TestTakeoverCopiesTheTailToASecondDomain(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(seed, layout{recordCount: 4, nodesetSize: 4, domainCount: 2, cameraCount: 5})
		s.maxFailedDomainCount = 0
		s.runFor(3 * time.Second)
		for _, record := range s.records {
			if s.getDomain(record.name) == 1 {
				s.blockPath(s.captures[0].name, record.name, forever)
			}
		}
		s.runFor(time.Second)
		s.failOver()
		for _, record := range s.records {
			if s.getDomain(record.name) == 1 {
				record.crashFor(0) // It can then no longer prove that it lacks the tail.
			}
		}
		s.runFor(5 * time.Second)
		require.NoError(t, s.violation, "seed %d", seed)
		requireRecording(t, s)
	}
}
