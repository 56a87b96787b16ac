// Package scenarios_test runs small versions of the shipped scenarios on real processes.
package scenarios_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v4"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/bench"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/scenario"
	"github.com/faircam/faircam/internal/testutil/launchertest"
)

const (
	cameraCount = 24
	// The runs mostly wait, so more of them run at once than -parallel allows on a small machine.
	concurrentRunCount = 3
)

// knownViolationKinds are known issues, which have unit tests as their expected failures. Each kind is
// confined to the fault that triggers it, and most occur in only some runs.
var knownViolationKinds = []checker.Kind{
	checker.UnprovedJoin, checker.CongestionBlamedOnMove, checker.LateWithoutRTCP, checker.StandbySecondAlert,
	checker.OneSessionMove, checker.LoginBackoff,
}

// loadSmallScenario reduces a shipped scenario to a few light cameras, and multiplies its times by
// timeScale. The promises keep their limits.
func loadSmallScenario(t *testing.T, name string, timeScale float64) scenario.Scenario {
	s, err := scenario.ReadFile(name + ".yaml")
	require.NoError(t, err)
	scaleTime := func(d time.Duration) time.Duration { return time.Duration(float64(d) * timeScale) }
	s.Duration, s.Cameras.Count, s.Cluster.CostScale = scaleTime(s.Duration).Round(time.Second), cameraCount, 0.05
	s.Readers.AlertConsumers, s.Readers.Playbacks = 3, min(s.Readers.Playbacks, 2)
	for index := range s.Cluster.Machines {
		s.Cluster.Machines[index].Count = min(s.Cluster.Machines[index].Count, 4)
	}
	for index := range s.Cameras.Classes {
		class := &s.Cameras.Classes[index]
		class.BitrateMbps, class.SubBitrateMbps, class.FPS, class.IntrusionInterval = class.BitrateMbps/16, 0.05, 10,
			10*time.Second
	}
	s.Chaos.Count = min(s.Chaos.Count, 5)
	// A rolling restart cannot be compressed, so it has its own test, and the run ends before it.
	if index := slices.IndexFunc(s.Timeline, func(entry scenario.Entry) bool {
		return entry.Fault == scenario.RollingRestart
	}); index >= 0 {
		s.Duration, s.Timeline, s.Targets = scaleTime(s.Timeline[index].At), s.Timeline[:index], nil
	}
	for index := range s.Timeline {
		entry := &s.Timeline[index]
		entry.At, entry.Duration, entry.Count = scaleTime(entry.At), scaleTime(entry.Duration), min(entry.Count, 1)
		entry.Nodes.Count = min(entry.Nodes.Count, 3)
	}
	return s
}

func newCommand(t *testing.T, s scenario.Scenario) *bench.Command {
	directory := t.TempDir()
	command := &bench.Command{
		Scenario: filepath.Join(directory, "scenario.yaml"), Report: filepath.Join(directory, "report.json"),
		Scheduler: "drr", ShardCount: 1, LatenessLimit: 2 * time.Second, Executable: launchertest.GetExecutable(t),
		Output: t.Output(),
	}
	text, err := yaml.Marshal(s)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(command.Scenario, text, 0o600))
	return command
}

func readReport(t *testing.T, command *bench.Command) (report bench.Report) {
	data, err := os.ReadFile(command.Report)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &report))
	return report
}

// requireOnlyKnownViolations takes the result of a finished command. The run must be valid, and can have failed only for
// knownViolationKinds.
func requireOnlyKnownViolations(t *testing.T, command *bench.Command, runError error) bench.Report {
	require.FileExists(t, command.Report, "error of the run: %v", runError)
	report := readReport(t, command)
	require.True(t, report.Valid, report.InvalidReasons)
	for kind := range report.ViolationCounts {
		require.Contains(t, knownViolationKinds, kind, "error of the run: %v", runError)
	}
	require.Equal(t, len(report.ViolationCounts) > 0, runError != nil, "error of the run: %v", runError)
	return report
}

func requirePassingRun(t *testing.T, s scenario.Scenario) {
	command := newCommand(t, s)
	report := requireOnlyKnownViolations(t, command, command.Run(t.Context()))
	assert.Positive(t, report.OnsetToAlert.Count)
	assert.Positive(t, report.RecordingLag.Count)
	assert.Positive(t, report.FrameAge.Count)
}

func TestSmallScenariosKeepThePromises(t *testing.T) {
	if testing.Short() {
		t.Skip("the scenarios take minutes")
	}
	t.Parallel()
	var group errgroup.Group
	group.SetLimit(concurrentRunCount)
	group.Go(func() error {
		t.Run("joins", func(t *testing.T) { // It is small, and its faults depend on each other's times.
			s, err := scenario.ReadFile("joins.yaml")
			require.NoError(t, err)
			requirePassingRun(t, s)
		})
		return nil
	})
	for _, test := range []struct {
		name      string
		timeScale float64
	}{
		{"failover", 0.5}, {"chaos", 1}, {"cold-restart", 0.6}, {"slow-disk", 0.3}, {"noisy-cameras", 0.7},
		{"combined", 0.5}, {"reconnect-storm", 0.4}, {"stalled-feed", 0.4}, {"overload", 0.4}, {"noisy-readers", 0.3},
		{"cannot-send", 0.5}, {"station-uplink", 0.6}, {"congestion", 0.7},
	} {
		group.Go(func() error {
			t.Run(test.name, func(t *testing.T) {
				s := loadSmallScenario(t, test.name, test.timeScale)
				requirePassingRun(t, s)
			})
			return nil
		})
	}
	_ = group.Wait()
}

// These scenarios saturate an encoder or a link, which a smaller load would not. They run before the parallel tests.
func TestSaturatingScenariosKeepThePromises(t *testing.T) {
	if testing.Short() {
		t.Skip("the scenarios take minutes")
	}
	for _, name := range []string{"fairness", "slow-uplink"} {
		t.Run(name, func(t *testing.T) {
			s, err := scenario.ReadFile(name + ".yaml")
			require.NoError(t, err)
			requirePassingRun(t, s)
		})
	}
}

func TestControlOutageAndRollingRestartLoseNoFrame(t *testing.T) {
	t.Parallel()
	s := loadSmallScenario(t, "steady", 1)
	s.Cluster.Machines = []scenario.MachineGroup{
		{Count: 3, Roles: []cluster.Role{cluster.RoleControl, cluster.RoleRecord}},
		{Count: 2, Roles: []cluster.Role{cluster.RoleCapture, cluster.RoleDetect, cluster.RoleGateway}},
	}
	s.Timeline = []scenario.Entry{
		{
			Fault: scenario.Kill, At: time.Second, Duration: 8 * time.Second,
			Nodes: scenario.NodeSelector{Role: cluster.RoleControl, Select: scenario.SelectAll},
		},
		{Fault: scenario.RollingRestart, At: 20 * time.Second, Duration: 38 * time.Second},
	}
	requirePassingRun(t, s)
}
