package record_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/launchertest"
)

// testCluster is a multi-process cluster that records simulated cameras.
type testCluster struct {
	*launcher.Cluster
	t         testing.TB
	cameraIDs []string
	start     time.Time
}

// getCameraMbps makes every tenth camera send four times as much as the rest.
func getCameraMbps(index int, meanMbps float64) float64 {
	if index%10 == 0 {
		return 4 * meanMbps / 1.3
	}
	return meanMbps / 1.3
}

// startCluster starts cameras with a mean of meanMbps.
func startCluster(t testing.TB, options launcher.Options, recordCount, cameraCount int, meanMbps float64,
	recordArgs ...string) *testCluster {
	options.EnableFaultInjection = true
	if options.Nodes == nil {
		options.Nodes = launcher.NodeCounts{Control: 1, Capture: 2, Record: recordCount, Detect: 1, Gateway: 1}.BuildSpecs()
	}
	for index, spec := range options.Nodes {
		if spec.Role == cluster.RoleRecord {
			options.Nodes[index].Args = append([]string{"--repair-delay=1s", "--disk-bandwidth=1GB"}, recordArgs...)
			for position, argument := range options.Nodes[index].Args {
				options.Nodes[index].Args[position] = strings.ReplaceAll(argument, "NODE_NAME", spec.Name)
			}
		}
	}
	c := &testCluster{Cluster: launchertest.StartCluster(t, options), t: t, start: time.Now()}
	configs := simulator.NewDemoCameras(cameraCount)
	for index := range configs {
		configs[index].Main.BitrateMbps = getCameraMbps(index, meanMbps)
	}
	cameras, err := simulator.Start(simulator.Options{Seed: uint64(c.start.UnixNano()), Cameras: configs})
	require.NoError(t, err)
	t.Cleanup(cameras.Close)
	for _, camera := range cameras.ListCameras() {
		_, err := c.API.PutCamera(t.Context(), camera.ID, api.CameraSpec{
			MainURL: camera.MainURL, BitrateMbps: camera.Config.Main.BitrateMbps,
		})
		require.NoError(t, err)
		c.cameraIDs = append(c.cameraIDs, camera.ID)
	}
	return c
}

func (c *testCluster) waitUntil(check func(*assert.CollectT)) {
	c.t.Helper()
	require.EventuallyWithT(c.t, check, 50*time.Second, 20*time.Millisecond)
}

func (c *testCluster) listSegments(t require.TestingT, end time.Time) (segments []api.Segment) {
	for _, id := range c.cameraIDs {
		listed, err := c.API.ListSegments(c.t.Context(), id, c.start.Add(-time.Minute), end)
		require.NoError(t, err)
		segments = append(segments, listed...)
	}
	return segments
}

// recordFor waits until every camera has acknowledged duration more video, and lists all of it.
func (c *testCluster) recordFor(duration time.Duration) []api.Segment {
	end := time.Now().Add(duration)
	time.Sleep(duration)
	for _, id := range c.cameraIDs {
		c.waitUntil(func(t *assert.CollectT) {
			later, _ := c.API.ListSegments(c.t.Context(), id, end, end.Add(time.Hour))
			require.NotEmpty(t, later, id)
		})
	}
	return c.listSegments(c.t, end)
}

// waitForTwoCopies polls until each segment has been listed on two machines. A listing names only the
// machines that answered first, so the names accumulate over the polls.
func (c *testCluster) waitForTwoCopies(segments []api.Segment) {
	c.t.Helper()
	machines := map[string][]string{}
	c.waitUntil(func(t *assert.CollectT) {
		for _, listed := range c.listSegments(t, time.Now()) {
			key := listed.Camera + "/" + listed.ID
			machines[key] = slices.Compact(slices.Sorted(slices.Values(append(machines[key], listed.Machines...))))
		}
		for _, expected := range segments {
			require.GreaterOrEqual(t, len(machines[expected.Camera+"/"+expected.ID]), 2, "%+v", expected)
		}
	})
}

func (c *testCluster) verifySegments(segments []api.Segment) {
	require.NotEmpty(c.t, segments)
	var body []byte
	for _, expected := range segments {
		var err error
		body, err = c.API.ReadSegment(c.t.Context(), expected.Camera, expected.ID, body[:0])
		require.NoError(c.t, err, "%+v", expected)
		require.Equal(c.t, expected.CRC32C, segment.ComputeChecksum(body))
	}
}

func (c *testCluster) getNodeStatus(t require.TestingT, name string) api.Node {
	status, err := c.API.GetStatus(c.t.Context())
	require.NoError(t, err)
	if index := slices.IndexFunc(status.Nodes, func(n api.Node) bool { return n.Name == name }); index >= 0 {
		return status.Nodes[index]
	}
	return api.Node{State: string(cluster.NodeRemoved)}
}

func TestVideoOutlivesEveryDiskThatItWasWrittenTo(t *testing.T) {
	t.Parallel()
	c := startCluster(t, launcher.Options{}, 4, 6, 0.3)
	segments := c.recordFor(4 * time.Second)

	wiped := c.GetNode("record-0")
	wiped.Kill()
	require.NoError(t, os.RemoveAll(wiped.DataDir))
	require.NoError(t, wiped.Start())
	c.waitForTwoCopies(segments)

	require.NoError(t, c.InjectFault(t.Context(), "record-1", record.PowerLossFault, struct{}{}))
	<-c.GetNode("record-1").Exited()
	c.waitForTwoCopies(segments)

	for _, name := range []string{"record-1", "record-2"} { // The first is dead.
		require.NoError(t, c.API.DecommissionNode(t.Context(), name))
		c.waitUntil(func(t *assert.CollectT) { require.EqualValues(t, cluster.NodeRemoved, c.getNodeStatus(t, name).State) })
	}
	c.GetNode("record-2").Kill()

	c.GetNode("record-3").Kill()
	c.verifySegments(segments) // Only the wiped node is left.
}

func TestHeldVideoIsRepairedAfterItsRetentionAndSurvivesAFullDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, launcher.Options{Retention: 10 * time.Second}, 3, 2, 0.3)
	segments := c.recordFor(3 * time.Second)
	held := segments[:2]
	_, err := c.API.CreateHold(t.Context(), held[0].Camera, api.HoldRequest{Start: held[0].Start, End: held[1].End})
	require.NoError(t, err)
	c.waitUntil(func(t *assert.CollectT) { require.Len(t, c.listSegments(t, held[1].End.Add(time.Second)), len(held)) })

	c.GetNode(held[0].Machines[0]).Kill()
	c.waitForTwoCopies(held)
	survivors := slices.DeleteFunc(c.ListNodes(cluster.RoleRecord), func(n *launcher.Node) bool { return !n.IsRunning() })
	require.NoError(t, c.InjectFault(t.Context(), survivors[0].Name, record.DiskFault, vfs.Faults{Full: true}))
	c.waitUntil(func(t *assert.CollectT) {
		require.Contains(t, strings.Join(c.getNodeStatus(t, survivors[0].Name).Record.Alarms, "\n"), "is full")
	})
	c.recordFor(2 * time.Second) // This needs both survivors.
	survivors[1].Kill()
	c.verifySegments(held)
}

// BenchmarkRepairUnderLoad kills one of 8 record nodes under 300 cameras, and reports the time from the
// first copy to the last and the worst recording lag. It writes up to 20 GB.
func BenchmarkRepairUnderLoad(b *testing.B) {
	for _, megabytesPerSecond := range []int{50, 150, 1000} {
		b.Run(fmt.Sprintf("%dMB", megabytesPerSecond), func(b *testing.B) {
			c := startCluster(b, launcher.Options{DiskQuota: 40e9}, 8, 300, 4,
				fmt.Sprintf("--repair-rate=%dMB", megabytesPerSecond))
			segments := c.recordFor(15 * time.Second)
			start := time.Now()
			b.ReportMetric(c.watchLag(func(api.Repair) bool { return time.Since(start) > 3*time.Second }), "lag-before-ms")
			c.GetNode("record-0").Kill()
			c.watchLag(func(repair api.Repair) bool { return repair.CopiedBytes > 0 })
			start = time.Now()
			b.ReportMetric(c.watchLag(func(repair api.Repair) bool {
				b.ReportMetric(float64(repair.CopiedBytes)/1e6, "copied-MB")
				return repair.PendingBytes == 0
			}), "lag-during-ms")
			b.ReportMetric(time.Since(start).Seconds(), "repair-s")
			c.GetNode("record-1").Kill()
			c.verifySegments(slices.DeleteFunc(segments, func(s api.Segment) bool {
				return !slices.Contains(s.Machines, "record-0") && !slices.Contains(s.Machines, "record-1")
			}))
		})
	}
}

// watchLag returns the highest recording lag, in milliseconds, until isDone returns true.
func (c *testCluster) watchLag(isDone func(api.Repair) bool) (maxLag float64) {
	c.waitUntil(func(t *assert.CollectT) {
		status, err := c.API.GetStatus(c.t.Context())
		require.NoError(t, err)
		maxLag = max(maxLag, status.MaxRecordingLagMS)
		require.True(t, isDone(status.Storage.Repair), "%+v", status.Storage.Repair)
	})
	return maxLag
}

// BenchmarkRepairOnHardDisks reports what each survivor sends while it also records and receives copies.
func BenchmarkRepairOnHardDisks(b *testing.B) {
	const recordCount = 4
	for _, diskCount := range []int{1, 6} {
		b.Run(fmt.Sprintf("%d_disks", diskCount), func(b *testing.B) {
			directory, arguments := b.TempDir(), []string{"--repair-rate=1GB"}
			for index := range diskCount {
				arguments = append(arguments, fmt.Sprintf("--disk=%s/NODE_NAME-%d", directory, index))
				for node := range recordCount {
					require.NoError(b, os.Mkdir(fmt.Sprintf("%s/record-%d-%d", directory, node, index), 0o700))
				}
			}
			c := startCluster(b, launcher.Options{DiskQuota: 16e9}, recordCount, 80, 4, arguments...)
			c.recordFor(40 * time.Second)
			for index := 1; index < recordCount; index++ {
				require.NoError(b, c.InjectFault(b.Context(), fmt.Sprint("record-", index), record.DiskFault,
					vfs.Faults{SeekTime: 8 * time.Millisecond, BytesPerSecond: 200e6}))
			}
			c.GetNode("record-0").Kill()
			c.watchLag(func(repair api.Repair) bool { return repair.CopiedBytes > 0 })
			start, copiedBytes := time.Now(), int64(0)
			b.ReportMetric(c.watchLag(func(repair api.Repair) bool {
				copiedBytes = max(copiedBytes, repair.CopiedBytes)
				return repair.PendingBytes < 1e6
			}), "lag-during-ms")
			b.ReportMetric(float64(copiedBytes)/1e6, "copied-MB")
			b.ReportMetric(time.Since(start).Seconds(), "repair-s")
		})
	}
}
