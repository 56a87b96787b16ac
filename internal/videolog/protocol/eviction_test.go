package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

const (
	evictionCameraCount = 4
	segmentsPerVolume   = 40
	evictionDelay       = 500 * time.Millisecond
)

// limitedSpace refuses and evicts like the volume store. It only counts: the simulated segments stay readable.
type limitedSpace struct {
	capacity  int
	ends      []clock.Time // of the stored segments, in the order of their arrival
	refusedAt map[segmentID]time.Duration
	// maxOlderNodeCount is the highest countOlderNodes of an evicted volume.
	evictionCount, maxOlderNodeCount int
}

func (l *limitedSpace) getOldestEvictable() clock.Time { return slices.Max(l.ends[:segmentsPerVolume]) }

func (n *recordNode) reserveSpace(header segment.Header) error {
	space, id := n.space, getSegmentID(header)
	if space == nil {
		return nil
	}
	if len(space.ends) >= space.capacity {
		if _, wasRefused := space.refusedAt[id]; !wasRefused {
			space.refusedAt[id] = n.now
		}
		if n.now-space.refusedAt[id] < evictionDelay {
			return segment.EvictionRequiredError{OldestEvictable: space.getOldestEvictable()}
		}
		space.evictionCount++
		space.maxOlderNodeCount = max(space.maxOlderNodeCount, n.countOlderNodes(space.getOldestEvictable()))
		space.ends = space.ends[segmentsPerVolume:]
	}
	space.ends = append(space.ends, header.End)
	return nil
}

// startWithLimitedSpace gives each record node eight volumes. All nodes are in every nodeset.
func startWithLimitedSpace(seed uint64, l layout) *simulation {
	l.nodesetSize, l.cameraCount = l.recordCount, evictionCameraCount
	s := newSimulation(seed, l)
	s.runFor(3 * time.Second)
	s.maxLag = 0
	for _, record := range s.records {
		record.space = &limitedSpace{capacity: 8 * segmentsPerVolume, refusedAt: map[segmentID]time.Duration{}}
	}
	return s
}

// countOlderNodes returns how many record nodes have a whole volume that ends before end.
func (s *simulation) countOlderNodes(end clock.Time) (count int) {
	for _, record := range s.records {
		if len(record.space.ends) >= segmentsPerVolume && record.space.getOldestEvictable() < end {
			count++
		}
	}
	return count
}

func TestFullMembersEvictTheOldestVideoFirst(t *testing.T) {
	for seed := range uint64(8) {
		s := startWithLimitedSpace(seed, layout{recordCount: 3 + int(seed%4)})
		s.runFor(2 * time.Minute)
		for _, record := range s.records {
			assert.NotZero(t, record.space.evictionCount, "seed %d, %s", seed, record.name)
			// A segment needs two nodes, so the one with the second oldest video evicts too.
			assert.Less(t, record.space.maxOlderNodeCount, cluster.WriteCopyCount, "seed %d, %s", seed, record.name)
		}
		assert.Less(t, s.maxLag, 3*evictionDelay, "seed %d", seed)
	}
}

func TestFaultOfTheMemberWithTheOldestVideoDoesNotStopRecording(t *testing.T) {
	for name, injectFault := range map[string]func(*recordNode){
		"crash":       func(n *recordNode) { n.crashFor(forever) },
		"partition":   func(n *recordNode) { n.blockPath(n.captures[0].name, n.name, forever) },
		"slow disk":   func(n *recordNode) { n.syncLatency = 2 * time.Second },
		"failed disk": func(n *recordNode) { n.hasFailedDisk = true },
	} {
		for _, l := range []layout{{recordCount: 3}, {recordCount: 4, domainCount: 2}} {
			s := startWithLimitedSpace(1, l)
			for index, record := range s.records {
				record.space.ends = slices.Repeat([]clock.Time{clock.Time(1 + index)}, record.space.capacity)
			}
			injectFault(s.records[0])
			s.runFor(20 * time.Second)
			require.Less(t, s.maxLag, 4*evictionDelay, "%s, %+v", name, l)
			for _, id := range s.cameraIDs {
				require.Less(t, s.GetClusterTime().Sub(s.acknowledgedUntil[id]), 4*evictionDelay, "%s, %+v", name, l)
			}
		}
	}
}
