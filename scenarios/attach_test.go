package scenarios_test

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/scenario"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/launchertest"
	"github.com/faircam/faircam/internal/testutil/loopbacktest"
)

// TestAttachedRun uses three shards and two simulators, and kills a capture node from outside.
func TestAttachedRun(t *testing.T) {
	t.Parallel()
	s := loadSmallScenario(t, "steady", 0.25)
	s.Timeline = []scenario.Entry{
		{Name: "crash", Fault: scenario.Kill, At: 6 * time.Second, External: true, Tolerance: time.Second},
		{Fault: scenario.SlowDisk, At: time.Second, Duration: 2 * time.Second},
	}
	s.Cluster.Machines = []scenario.MachineGroup{
		{Count: 1, Roles: []cluster.Role{cluster.RoleControl, cluster.RoleDetect}},
		{Count: 2, Roles: []cluster.Role{cluster.RoleCapture, cluster.RoleGateway}},
		{Count: 3, Roles: []cluster.Role{cluster.RoleRecord}},
	}
	running := launchertest.StartCluster(t, launcher.Options{
		Retention: s.Cluster.Retention, EnableFaultInjection: true,
		Nodes: launcher.NodeCounts{Control: 1, Capture: 2, Record: 3, Detect: 1, Gateway: 2}.BuildSpecs(),
	})
	directory := filepath.Dir(running.CAFile)

	command := newCommand(t, s)
	command.Token, command.SimulatorToken = running.AdminToken, "simulator-token"
	command.Credentials = filepath.Join(directory, "credentials", "control-0.json")
	command.SaveRun, command.Plot = filepath.Join(directory, "saved.run"), filepath.Join(directory, "plot.svg")
	command.SaveObservations = true
	command.ShardCount, command.Coordinator = 3, loopbacktest.ReserveAddress(t)
	for _, gateway := range running.ListNodes(cluster.RoleGateway) {
		command.Attach = append(command.Attach, gateway.APIURL)
	}
	for range 2 {
		cameras, err := simulator.Start(simulator.Options{
			ControlAddress: "127.0.0.1:0", ControlToken: command.SimulatorToken, LatenessLimit: command.LatenessLimit,
		})
		require.NoError(t, err)
		defer cameras.Close()
		command.Simulators = append(command.Simulators, cameras.GetControlURL())
	}
	command.StartAt, command.External = time.Now().Add(15*time.Second), map[string]string{"crash": "capture-1"}
	defer time.AfterFunc(time.Until(command.StartAt)+s.Timeline[0].At, running.GetNode("capture-1").Kill).Stop()

	shards, ctx := errgroup.WithContext(t.Context())
	for index := range command.ShardCount {
		shard := *command
		shard.ShardIndex = index
		shards.Go(func() error { return shard.Run(ctx) })
	}
	report := requireOnlyKnownViolations(t, command, shards.Wait())
	assert.Positive(t, report.Measures["failover_gap_ms.max"])
	assert.Positive(t, report.Faults[1].Measures["failover.first_acknowledgement_ms.max"])
	assert.Len(t, report.Clocks, len(command.Simulators)+command.ShardCount)
	plot, err := os.ReadFile(command.Plot)
	require.NoError(t, err)
	assert.NoError(t, xml.Unmarshal(plot, &struct{}{}))
	status, err := running.API.GetStatus(t.Context())
	require.NoError(t, err)
	assert.Zero(t, status.Cameras.Total, "the run removes its cameras")

	// The shards' own evaluations gave the result that their saved observations give.
	command.LoadRun, command.SaveRun = command.SaveRun, ""
	loaded := requireOnlyKnownViolations(t, command, command.Run(t.Context()))
	assert.Equal(t, report.ViolationCounts, loaded.ViolationCounts)
	assert.Equal(t, report.Measures, loaded.Measures)

	// The same gaps are losses when the fault is attributed to a machine that owned no camera.
	command.External = map[string]string{"crash": "detect-0"}
	require.Error(t, command.Run(t.Context()))
	assert.Contains(t, readReport(t, command).ViolationCounts, checker.FramesLost)
}
