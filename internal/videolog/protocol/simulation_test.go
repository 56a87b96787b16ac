package protocol_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

var (
	seedCount  = flag.Uint64("seeds", 100, "number of simulated seeds; `make test-simulation` runs thousands")
	replaySeed = flag.Uint64("seed", 0, "replay this seed of the simulation and print its trace")
)

type layout struct {
	recordCount, nodesetSize, cameraCount int
	// domainCount is the number of racks over which the nodes are spread, or zero.
	domainCount  int
	senderConfig protocol.SenderConfig
	mutation     mutation
}

// newSimulation returns a healthy cluster in which the first of three capture nodes owns all cameras.
func newSimulation(seed uint64, l layout) *simulation {
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), mutation: l.mutation, nodesetSize: l.nodesetSize, domainCount: l.domainCount,
		processes: map[string]*process{}, cameras: map[string]cluster.Camera{}, blockedUntil: map[[2]string]time.Duration{},
		oracle: oracle{
			written: map[segmentID]segment.Header{}, holders: map[segmentID][]string{}, visibleSequence: map[segmentID]uint64{},
			acknowledgedUntil: map[string]clock.Time{}, allowsSingleCopy: l.mutation == withoutSecondCopy,
			maxFailedDomainCount: 1,
		},
	}
	s.startProcess(controlName)
	for range l.recordCount {
		s.addRecordNode()
	}
	for index := range 3 {
		capture := &captureNode{process: &process{simulation: s, name: fmt.Sprint("capture-", index)}, config: l.senderConfig}
		capture.startSender()
		s.captures = append(s.captures, capture)
	}
	for index := range l.cameraCount {
		id := fmt.Sprint("camera-", index)
		s.cameraIDs, s.cameras[id] = append(s.cameraIDs, id), cluster.Camera{ID: id, Owner: s.captures[0].name}
	}
	reader := s.startProcess("gateway")
	reader.repeatAction(400*time.Millisecond, reader.readRandomEpoch)
	return s
}

func (s *simulation) addRecordNode() {
	record := &recordNode{
		process:  &process{simulation: s, name: fmt.Sprint("record-", len(s.records))},
		syncedAt: map[segmentID]time.Duration{}, syncLatency: normalSyncLatency,
	}
	record.startReplica()
	s.records = append(s.records, record)
}

func newRandomSimulation(seed uint64, m mutation) *simulation {
	sizes := [][2]int{{2, 2}, {3, 3}, {4, 4}, {5, 3}, {6, 5}}[seed%5]
	return newSimulation(seed, layout{recordCount: sizes[0], nodesetSize: sizes[1], cameraCount: 2, mutation: m})
}

// runRandomFaults injects faults for 20 s, lets the cluster recover and returns the first violation.
// Each run enables its own subset of the faults, which reaches states that the full mix masks.
func (s *simulation) runRandomFaults() error {
	drawRate := func(limit float64) float64 { return drawItem(s, []float64{0, limit / 10, limit}) }
	s.faultRates = faultRates{
		loss: drawRate(0.03), longDelay: drawRate(0.1), diskError: drawRate(0.1), crashAfterReply: drawRate(0.2),
	}
	s.records[0].mayLoseDisk = true
	faults := s.listFaults()
	enabled := s.random.Perm(len(faults))[:1+s.random.IntN(len(faults))]
	for s.now < 20*time.Second {
		s.runFor(s.drawDuration(drawItem(s, []time.Duration{100 * time.Millisecond, 3 * time.Second})))
		faults[drawItem(s, enabled)](s, s.drawDuration(maxFaultDuration))
	}
	s.faultRates = faultRates{}
	s.runFor(maxFaultDuration + 14*time.Second)
	s.checkFinalState()
	return s.violation
}

func TestSimulation(t *testing.T) { runSeeds(t, *seedCount, newRandomSimulation) }

func runSeeds(t *testing.T, count uint64, create func(uint64, mutation) *simulation) {
	if *replaySeed != 0 {
		s := create(*replaySeed, "")
		s.trace = t.Output()
		require.NoError(t, s.runRandomFaults())
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // the heap is tiny, so collection would dominate
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := uint64(1); seed <= count && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			if err := create(seed, "").runRandomFaults(); err != nil {
				return fmt.Errorf("replay with -run '%s$' -seed %d: %w", t.Name(), seed, err)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestSimulationIsDeterministic(t *testing.T) {
	for seed := range uint64(5) {
		var traces [2]strings.Builder
		for index := range traces {
			s := newRandomSimulation(seed, "")
			s.trace = &traces[index]
			require.NoError(t, s.runRandomFaults())
		}
		require.Contains(t, traces[0].String(), "is acknowledged")
		require.Equal(t, traces[0].String(), traces[1].String())
	}
}

func TestSimulationDetectsRemovedMechanism(t *testing.T) {
	for m, expected := range map[mutation]string{
		withoutFsync: "lost:", withoutFence: "lost:", withoutSecondCopy: "lost:", withoutRelearning: "lost:",
		withoutReconciliation: "lost:",
		withoutPublication:    "stale:", withoutWriteBack: "stale:", withoutEpochToken: "two contents",
	} {
		t.Run(string(m), func(t *testing.T) {
			for seed := uint64(1); seed <= 200; seed++ {
				if err := newRandomSimulation(seed, m).runRandomFaults(); err != nil && strings.Contains(err.Error(), expected) {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Fatalf("no seed up to 200 has a %q violation", expected)
		})
	}
}
