package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/graylist"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// measureWriteRatio runs for duration and returns the writes per acknowledged segment.
func (s *simulation) measureWriteRatio(duration time.Duration) float64 {
	before := s.captures[0].sender.GetCounters()
	s.runFor(duration)
	after := s.captures[0].sender.GetCounters()
	return float64(after.Writes-before.Writes) / float64(after.Acknowledged-before.Acknowledged)
}

func TestSteadyWriterUsesOnlyItsPair(t *testing.T) {
	s := startRecording(4, 1)
	spareCount := s.getMember(2).CountSegments() + s.getMember(3).CountSegments()
	require.InDelta(t, 2, s.measureWriteRatio(20*time.Second), 0.05)
	require.Equal(t, spareCount, s.getMember(2).CountSegments()+s.getMember(3).CountSegments())
}

func TestSlowDiskIsAvoidedAndUsedAgain(t *testing.T) {
	profiles := map[string]func(second int) time.Duration{
		"sudden":       func(int) time.Duration { return 2 * time.Second },
		"gradual":      func(second int) time.Duration { return time.Duration(second*second) * 5 * time.Millisecond },
		"intermittent": func(second int) time.Duration { return time.Duration(second/3%2) * 2 * time.Second },
	}
	for name, getLatency := range profiles {
		t.Run(name, func(t *testing.T) {
			s := startRecording(4, 40)
			slow := s.getMember(0)
			normalCount := slow.CountSegments()
			for second := range 20 {
				slow.syncLatency = normalSyncLatency + getLatency(second)
				s.runFor(time.Second)
			}
			slow.syncLatency = normalSyncLatency
			s.runFor(10 * time.Second)
			require.Less(t, s.maxLag, 600*time.Millisecond)

			recoveredCount := slow.CountSegments()
			s.runFor(3 * time.Second)
			require.InEpsilon(t, normalCount, slow.CountSegments()-recoveredCount, 0.2)
			requireValidLogs(t, s)
		})
	}
}

func TestSlowDiskIsLeftEarlyWhileTheOthersAreLoaded(t *testing.T) {
	s := startRecording(8, 60)
	for _, record := range s.records {
		record.syncLatency = 300 * time.Millisecond
	}
	s.runFor(5 * time.Second) // exhausts the hedge budget
	s.records[0].syncLatency = 2 * time.Second
	s.runFor(4 * time.Second)
	require.Less(t, s.maxLag, 1600*time.Millisecond)
}

// A write waits until it is slow in comparison with the slowest normal fsync, and is then repeated at the next tick.
func TestSlowDiskCostsOneDetectionAndOneMoreFsyncWithAnySeed(t *testing.T) {
	const minSyncLatency, maxSyncLatency = 300 * time.Millisecond, 600 * time.Millisecond
	const maxOtherDelay = 70 * time.Millisecond // the lag of this simulation beyond its fsync
	maxLag := graylist.ScaleBySlowFactor(maxSyncLatency) + protocol.TickInterval + maxSyncLatency + maxOtherDelay
	for seed := range uint64(10) {
		s := newSimulation(seed+2, layout{recordCount: 8, nodesetSize: 5, cameraCount: 60})
		s.runFor(3 * time.Second)
		for _, record := range s.records {
			record.syncLatency = minSyncLatency
		}
		s.runFor(5 * time.Second)
		s.records[0].syncLatency = 2 * time.Second
		s.runFor(4 * time.Second)
		require.Less(t, s.maxLag, maxLag, "seed %d", seed+2)
	}
}

func TestClusterWideSlowdownAddsNoLoad(t *testing.T) {
	s := startRecording(4, 40)
	for _, record := range s.records {
		record.syncLatency = 500 * time.Millisecond
	}
	require.Less(t, s.measureWriteRatio(30*time.Second), 2.1)
}

// startCongestion gives the first congestedCount of six links about two thirds of the bandwidth that they need.
func startCongestion(congestedCount int) *simulation {
	s := startRecording(6, 60)
	s.segmentPadding = make([]byte, 128<<10)
	for _, record := range s.records[:congestedCount] {
		record.receiveDuration = 20 * time.Millisecond
	}
	return s
}

func TestLinkWithTooLittleBandwidthIsAvoided(t *testing.T) {
	s := startCongestion(2)
	s.runFor(6 * time.Second)
	require.Less(t, s.maxLag, time.Second)
}

func TestCongestionOfAllLinksAddsLittleLoad(t *testing.T) {
	s := startCongestion(6)
	s.runFor(3 * time.Second)
	require.Less(t, s.measureWriteRatio(6*time.Second), 2.2)
}

func TestSilentMajorityOfLinksIsAvoided(t *testing.T) {
	s := startRecording(5, 40)
	s.addRecordNode()
	s.nodesetSize = len(s.records)
	for _, id := range s.cameraIDs {
		s.markOutdated(id)
	}
	s.runFor(3 * time.Second)
	for _, record := range s.records[cluster.WriteCopyCount:] {
		s.blockPath(s.captures[0].name, record.name, forever)
	}
	s.runFor(5 * time.Second)
	require.Less(t, s.maxLag, 1200*time.Millisecond)
	requireRecording(t, s)
}

func TestFailingDiskIsAvoided(t *testing.T) {
	s := startRecording(4, 10)
	s.getMember(0).hasFailedDisk = true
	require.Less(t, s.measureWriteRatio(20*time.Second), 2.1)
	require.Less(t, s.maxLag, 100*time.Millisecond)
	requireValidLogs(t, s)
}

func TestAbandonedWritesAreBoundedPerCamera(t *testing.T) {
	s := newSimulation(1, layout{
		recordCount: 3, nodesetSize: 3, cameraCount: 1, senderConfig: protocol.SenderConfig{DisableGraylisting: true},
	})
	s.runFor(3 * time.Second)
	hung := s.getMember(0)
	hung.syncLatency, hung.appendCount = forever, 0
	s.runFor(2900 * time.Millisecond) // just under the simulated connection timeout
	require.Equal(t, 4, hung.appendCount)
}

// BenchmarkSlowDisk reports, in simulated time, what hedging and graylisting each gain.
func BenchmarkSlowDisk(b *testing.B) {
	for _, latency := range []time.Duration{180 * time.Millisecond, 1400 * time.Millisecond} {
		for variant := range 4 {
			config := protocol.SenderConfig{DisableHedging: variant&1 == 0, DisableGraylisting: variant&2 == 0}
			b.Run(fmt.Sprintf("fsync=%s/hedging=%t/graylisting=%t", latency, !config.DisableHedging, !config.DisableGraylisting),
				func(b *testing.B) {
					for b.Loop() {
						s := newSimulation(1, layout{recordCount: 4, nodesetSize: 4, cameraCount: 100, senderConfig: config})
						s.runFor(3 * time.Second)
						s.maxLag, s.records[0].syncLatency = 0, latency
						b.ReportMetric(s.measureWriteRatio(20*time.Second), "writes/segment")
						b.ReportMetric(float64(s.maxLag.Milliseconds()), "max-wait-ms")
					}
				})
		}
	}
}

func TestSlowMachineIsTheLastChoice(t *testing.T) {
	s := startRecording(3, 10)
	sender, avoided := s.captures[0].sender, s.getMember(0)
	countNewSegments := func() int {
		s.runFor(time.Second)
		before := avoided.CountSegments()
		s.runFor(3 * time.Second)
		return avoided.CountSegments() - before
	}
	sender.SetSlowMachine(avoided.name)
	require.Zero(t, countNewSegments())
	sender.SetSlowMachine("")
	require.Positive(t, countNewSegments())

	sender.SetSlowMachine(avoided.name)
	s.getMember(1).syncLatency = time.Minute
	require.Positive(t, countNewSegments())
	require.Less(t, s.maxLag, 600*time.Millisecond)
}
