package scenarios_test

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/lab/scenario"
)

// TestAlertsPassPlaybackOnImpairedLinks runs the benchmark as a subprocess, because link faults need a
// network namespace of their own. The links carry a quarter of what the playbacks need.
func TestAlertsPassPlaybackOnImpairedLinks(t *testing.T) {
	t.Parallel()
	s, err := scenario.ReadFile("impaired-links.yaml")
	require.NoError(t, err)
	const linkMbps = 10
	s.Duration, s.Cameras.Count, s.Readers.Playbacks = s.Duration*3/5, 12, 20
	for index := range s.Timeline {
		entry := &s.Timeline[index]
		entry.At, entry.Duration, entry.Mbps = entry.At*3/5, max(entry.Duration*3/5, 4*time.Second), linkMbps
	}
	command := newCommand(t, s)
	process := exec.CommandContext(t.Context(), command.Executable, "bench", command.Scenario, "--report", command.Report,
		"--lateness-limit", command.LatenessLimit.String())
	process.Stdout, process.Stderr = t.Output(), t.Output()
	require.NoError(t, process.Run())
	for _, fault := range readReport(t, command).Faults {
		if fault.Type == string(scenario.LimitLink) {
			assert.Positive(t, fault.Measures["intrusions"])
			assert.Less(t, fault.Measures["playback_mbps"], 6.0*linkMbps, "the limits were in force")
		}
	}
}
