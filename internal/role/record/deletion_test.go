package record_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func (c *testCluster) newShell() clitest.Shell {
	return clitest.NewShell(c.t).WithGateway(c.API.GetURL(), c.AdminToken)
}

func (c *testCluster) findProblem(t require.TestingT, kind string) (problem api.Health, found bool) {
	status, err := c.API.GetStatus(c.t.Context())
	require.NoError(t, err)
	if index := slices.IndexFunc(status.Problems, func(p api.Health) bool { return p.Kind == kind }); index >= 0 {
		return status.Problems[index], true
	}
	return api.Health{}, false
}

func (c *testCluster) waitForProblem(kind string) (problem api.Health) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		var found bool
		problem, found = c.findProblem(t, kind)
		require.True(t, found, kind)
	})
	return problem
}

func (c *testCluster) requireNoProblem(kind string) {
	c.t.Helper()
	problem, found := c.findProblem(c.t, kind)
	require.False(c.t, found, problem.Message)
}

// getGapCause returns the cause of the gap in the middle of a segment, or "".
func (c *testCluster) getGapCause(t require.TestingT, lost api.Segment) string {
	middle := lost.Start.Add(lost.End.Sub(lost.Start) / 2)
	gaps, err := c.API.ListGaps(c.t.Context(), lost.Camera, middle, middle.Add(time.Nanosecond))
	require.NoError(t, err)
	if len(gaps) == 0 {
		return ""
	}
	return gaps[0].Cause
}

// restartWith restarts a node with flags that override its own.
func restartWith(t *testing.T, node *launcher.Node, flags ...string) {
	node.Kill()
	node.Command = append(node.Command, flags...)
	require.NoError(t, node.Start())
	require.NoError(t, node.WaitUntilReady(t.Context()))
}

func TestWrongClocksAndMistypedRetentionDeleteNothingUntilConfirmed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, launcher.Options{Retention: time.Minute}, 3, 2, 0.3)
	admin, segments := c.newShell(), c.recordFor(2*time.Second)

	for _, target := range c.Nodes {
		require.NoError(t, c.InjectFault(t.Context(), target.Name, node.ClockFault,
			node.ClockFaultParameters{Skew: 2 * time.Hour}))
	}
	c.waitForProblem("clock_step_unconfirmed")
	require.WithinDuration(t, time.Now(), clitest.RunJSON[api.Retention](admin, "clock").Clock.Time, 10*time.Second)
	require.Contains(t, admin.RunFailing("clock", "confirm", time.Now().Format(time.RFC3339)), "nothing is confirmed")

	restartWith(t, c.GetNode("control-0"), "--retention=1s")
	c.waitForProblem("retention_unconfirmed")
	require.Regexp(t, `expires about \d.* of stored video`, admin.RunFailing("retention", "set", "1s"))
	c.waitUntil(func(t *assert.CollectT) {
		entries, err := c.API.ListAuditEntries(c.t.Context(), c.start, time.Now().Add(time.Minute))
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(entries), "restarted with --retention 1s, which needs a confirmation")
	})
	require.EqualValues(t, 60, clitest.RunJSON[api.Retention](admin, "retention", "set", "1m").RetentionSeconds)
	c.requireNoProblem("retention_unconfirmed")

	// A cold start takes the wrong clocks, but their step does not count.
	for _, node := range c.Nodes {
		node.Kill()
	}
	for _, node := range c.Nodes {
		require.NoError(t, node.Start())
	}
	require.NoError(t, c.GetNode("gateway-0").WaitUntilReady(t.Context()))
	require.True(t, c.waitForProblem("downtime_unconfirmed").Notice)
	require.EqualValues(t, 60, clitest.RunJSON[api.Retention](admin, "retention").RetentionSeconds,
		"an unchanged flag overrides nothing")
	time.Sleep(5 * time.Second)
	c.verifySegments(segments)

	admin.Run("clock", "confirm", time.Now().Add(2*time.Hour).Format(time.RFC3339))
	c.waitUntil(func(t *assert.CollectT) { require.EqualValues(t, cluster.CauseExpired, c.getGapCause(t, segments[0])) })
	c.requireNoProblem("video_lost")
}

func TestFullDisksWithoutARetentionLoseNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, launcher.Options{DiskQuota: 80e6}, 3, 4, 4)
	first := c.recordFor(time.Second)[0]
	_, err := c.API.CreateHold(t.Context(), first.Camera,
		api.HoldRequest{Start: first.Start, End: first.Start.Add(time.Hour)})
	require.Equal(t, http.StatusServiceUnavailable, apiclient.GetStatusCode(err))
	require.ErrorContains(t, err, "disk_space")

	c.waitUntil(func(t *assert.CollectT) { require.EqualValues(t, cluster.CauseExpired, c.getGapCause(t, first)) })
	c.recordFor(10 * time.Second)
	c.requireNoProblem("video_lost")
}

func TestMissingMovedAndErasedDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, launcher.Options{Retention: time.Minute}, 2, 1, 0.3)
	admin, nodes := c.newShell(), c.ListNodes(cluster.RoleRecord)
	segments := c.recordFor(2 * time.Second)
	var disks, spareDisks []string
	for _, node := range nodes {
		disks, spareDisks = append(disks, filepath.Join(node.DataDir, "volumes")), append(spareDisks, t.TempDir())
		restartWith(t, node, "--disk="+disks[len(disks)-1], "--disk="+spareDisks[len(disks)-1])
	}
	requireAlarm := func(node *launcher.Node, expected string) {
		t.Helper()
		restartWith(t, node)
		c.waitUntil(func(t *assert.CollectT) {
			record := c.getNodeStatus(t, node.Name).Record
			require.NotNil(t, record)
			require.Contains(t, strings.Join(record.Alarms, "\n"), expected)
		})
	}

	// The first node's disk is moved to the second node, in place of its own.
	nodes[0].Kill()
	nodes[1].Kill()
	require.NoError(t, os.Rename(disks[1], disks[1]+".removed"))
	require.NoError(t, os.Rename(disks[0], disks[1]))
	requireAlarm(nodes[0], "is now empty")
	require.NoDirExists(t, disks[0])
	requireAlarm(nodes[1], `the video of node "record-0"`)
	c.recordFor(time.Second)

	require.True(t, c.waitForProblem("video_lost").Critical)
	require.EqualValues(t, cluster.CauseDataLost, c.getGapCause(t, segments[0]))
	admin.RunFailing("status", "--check")
	admin.Run("loss", "acknowledge")
	c.requireNoProblem("video_lost")
	require.NotNil(t, clitest.RunJSON[[]api.Loss](admin, "loss", "list")[0].AcknowledgedAt)

	// The disk returns, and the second node gets a new one.
	nodes[1].Kill()
	require.Contains(t, admin.RunFailing("disk", "format", disks[1]), "not a new disk")
	require.NoError(t, os.Rename(disks[1], disks[0]))
	require.NoError(t, os.Mkdir(disks[1], 0o700))
	admin.Run("disk", "format", disks[1])
	restartWith(t, nodes[0])
	restartWith(t, nodes[1])
	c.waitUntil(func(t *assert.CollectT) {
		losses, err := c.API.ListLosses(c.t.Context())
		require.NoError(t, err)
		require.Empty(t, losses)
		require.Empty(t, c.getNodeStatus(t, nodes[1].Name).Record.Alarms)
	})
	c.verifySegments(segments)
}

func TestClonedMachineIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, launcher.Options{}, 2, 1, 0.3)
	c.recordFor(time.Second)
	original, directory := c.GetNode("record-0"), t.TempDir()
	view, err := os.ReadFile(filepath.Join(original.DataDir, "control-view"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "control-view"), view, 0o600))
	address, err := c.ReserveAddress("clone")
	require.NoError(t, err)

	output, err := exec.CommandContext(t.Context(), original.Command[0], slices.Concat(original.Command[1:],
		[]string{"--data-dir=" + directory, "--listen=" + address, "--metrics-listen=127.0.0.1:0"})...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "is already running at "+original.Address)
	c.waitForProblem("duplicate_node")
	require.Equal(t, original.Address, c.getNodeStatus(t, original.Name).Address)
}

func TestCameraWithItsOwnRetentionExpiresAlone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, launcher.Options{Retention: 3 * time.Minute}, 3, 2, 0.3)
	recorded, short := c.recordFor(2*time.Second), c.cameraIDs[0]
	camera, err := c.API.GetCamera(t.Context(), short)
	require.NoError(t, err)
	camera.Retention = new("3s")
	_, err = c.API.PutCamera(t.Context(), short, camera.CameraSpec)
	require.ErrorContains(t, err, "repeat the request with confirm")
	camera.Confirm = true
	camera, err = c.API.PutCamera(t.Context(), short, camera.CameraSpec)
	require.NoError(t, err)
	camera.Retention, camera.Confirm = nil, false
	camera, err = c.API.PutCamera(t.Context(), short, camera.CameraSpec)
	require.NoError(t, err)
	require.Equal(t, new("3s"), camera.Retention, "a client that omits the field keeps it")

	c.waitUntil(func(t *assert.CollectT) { require.Equal(t, "expired", c.getGapCause(t, recorded[0])) })
	c.verifySegments(slices.DeleteFunc(recorded, func(listed api.Segment) bool { return listed.Camera == short }))
	c.requireNoProblem("video_lost")
}
