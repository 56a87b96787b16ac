package protocol_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// callPeer is Call for a read, whose response occupies the link to this node as a write does.
func (n *recordNode) callPeer(node string, request protocol.Request, done func(protocol.Response)) {
	n.Call(node, request, func(response protocol.Response) {
		n.receivingUntil = max(n.receivingUntil, n.now) + n.receiveDuration
		n.scheduleAction(n.receivingUntil-n.now, func() { done(response) })
	})
}

// forwardIntermittently makes each sender forward for about 80% of the time.
func (s *simulation) forwardIntermittently() {
	for _, capture := range s.captures {
		if s.drawBool(0.8) {
			capture.sender.StartForwarding()
		}
	}
	s.scheduleEvent(time.Second, s.forwardIntermittently)
}

func TestSimulationWithForwarding(t *testing.T) {
	t.Parallel()
	var forwardCount, acknowledgedCount uint64
	for seed := uint64(1); seed <= *seedCount/4; seed++ {
		s := newRandomSimulation(seed, "")
		s.forwardIntermittently()
		require.NoError(t, s.runRandomFaults(), "seed %d", seed)
		for _, capture := range s.captures {
			counters := capture.sender.GetCounters()
			forwardCount, acknowledgedCount = forwardCount+counters.Forwards, acknowledgedCount+counters.Acknowledged
		}
	}
	require.Greater(t, forwardCount, acknowledgedCount/2)
}

func TestSimulationWithForwardingDetectsRemovedMechanism(t *testing.T) {
	t.Parallel()
	for m, expected := range map[mutation]string{
		withoutFsync: "lost:", withoutFence: "lost:", withoutSecondCopy: "lost:", withoutRelearning: "lost:",
		withoutReconciliation: "lost:",
		withoutPublication:    "stale:", withoutWriteBack: "stale:",
	} {
		for seed := uint64(1); ; seed++ {
			require.LessOrEqual(t, seed, uint64(1000), "no seed has a %q violation without the %s", expected, m)
			s := newRandomSimulation(seed, m)
			s.forwardIntermittently()
			if err := s.runRandomFaults(); err != nil && strings.Contains(err.Error(), expected) {
				t.Logf("seed %d detects the missing %s", seed, m)
				break
			}
		}
	}
}

// startLimitedUplink returns a recording whose owner can send the given share of two copies.
func startLimitedUplink(share float64) *simulation {
	const cameraCount = 40
	s := startRecording(4, cameraCount)
	s.captures[0].sendDuration = time.Duration(float64(segmentDuration) / share / (cluster.WriteCopyCount * cameraCount))
	return s
}

func TestUplinkThatCarriesOneCopyKeepsUp(t *testing.T) {
	s := startLimitedUplink(0.55)
	s.runFor(20 * time.Second)
	require.Less(t, s.maxLag, 1500*time.Millisecond)
	requireValidLogs(t, s)
}

func TestFailedForwardsFallBackToDirectWrites(t *testing.T) {
	for name, injectFault := range map[string]func(*recordNode){
		"partition between record nodes": func(record *recordNode) {
			for _, peer := range record.records {
				record.blockPath(record.name, peer.name, forever)
			}
		},
		"record nodes without KindForward": func(record *recordNode) {
			handleRequest := record.handleRequest
			record.handleRequest = func(request protocol.Request, reply func(protocol.Response)) {
				if request.Kind == protocol.KindForward {
					request.Kind = 255
				}
				handleRequest(request, reply)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startRecording(4, 10)
			for _, record := range s.records {
				injectFault(record)
			}
			s.captures[0].sender.StartForwarding()
			s.runFor(10 * time.Second)
			require.Positive(t, s.captures[0].sender.GetCounters().Forwards)
			require.Less(t, s.maxLag, 1500*time.Millisecond)
			requireRecording(t, s)
			requireValidLogs(t, s)
		})
	}
}

func TestSaturationIsDetectedWhenEachWriteFillsTheSendQueue(t *testing.T) {
	s := startRecording(2, 20)
	s.segmentPadding = make([]byte, 512<<10)
	s.captures[0].sendDuration = 10 * time.Millisecond
	s.runFor(time.Second)
	require.True(t, s.captures[0].sender.IsSaturated())
}
