package protocol_test

import (
	"testing"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/stretchr/testify/require"
)

// startSlowUplink returns a recording whose owner has been able to send a quarter of its writes for 2 s.
func startSlowUplink(t *testing.T) *simulation {
	const cameraCount = 40
	s := startRecording(4, cameraCount)
	require.False(t, s.captures[0].sender.IsSaturated())
	s.captures[0].sendDuration = 4 * segmentDuration / (cluster.WriteCopyCount * cameraCount)
	s.runFor(2 * time.Second)
	return s
}

func TestWritersReportThatTheyWaitForASaturatedUplink(t *testing.T) {
	countWaiting := func(s *simulation) (count int) {
		for _, writer := range s.captures[0].sender.ListWriters() {
			if writer.GetStatus().WaitsForUplink {
				count++
			}
		}
		return count
	}
	require.Positive(t, countWaiting(startSlowUplink(t)))

	s := startRecording(4, 40)
	for _, record := range s.records {
		record.syncLatency = time.Minute
	}
	s.runFor(2 * time.Second)
	require.Zero(t, countWaiting(s), "the disks are slow")
}

func TestSaturatedUplinkCarriesNoThirdCopies(t *testing.T) {
	s := startSlowUplink(t)
	before := s.captures[0].sender.GetCounters()
	s.runFor(20 * time.Second)
	after := s.captures[0].sender.GetCounters()
	require.True(t, s.captures[0].sender.IsSaturated())
	require.Equal(t, before.Hedges+before.Graylistings, after.Hedges+after.Graylistings)
}
