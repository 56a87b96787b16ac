package record_test

import (
	"flag"
	"os"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/record"
	"github.com/faircam/faircam/internal/testutil/launchertest"
)

var releasedExecutable = flag.String("released-executable", "", "executable of the previous release for BenchmarkUpgradeToParity")

func (c *testCluster) startNode(name string) {
	require.NoError(c.t, c.GetNode(name).Start())
	require.NoError(c.t, c.GetNode(name).WaitUntilReady(c.t.Context()))
}

// losePower returns the change before which the node lost its power, once it has started again.
func (c *testCluster) losePower(name string, loss vfs.PowerLoss) string {
	node := c.GetNode(name)
	require.NoError(c.t, c.InjectFault(c.t.Context(), name, record.ScheduledPowerLossFault, loss))
	c.waitUntil(func(t *assert.CollectT) { require.False(t, node.IsRunning()) })
	log, err := os.ReadFile(node.LogPath)
	require.NoError(c.t, err)
	losses := regexp.MustCompile(`next_change\W+(\w+) [^"]*?([.\w]{0,11})"\W+undo_error\W+(\w+)`).FindAllSubmatch(log, -1)
	require.NotEmpty(c.t, losses)
	last := losses[len(losses)-1]
	require.Contains(c.t, []string{"nil", "null"}, string(last[3]))
	c.startNode(name)
	return string(last[1]) + " " + string(last[2])
}

// verifyWithoutNodes reads the last 20 s of segments while some nodes are down.
func (c *testCluster) verifyWithoutNodes(segments []api.Segment, names ...string) {
	for _, name := range names {
		c.GetNode(name).Kill()
	}
	end := findEnd(segments)
	c.verifySegments(slices.DeleteFunc(slices.Clone(segments), func(listed api.Segment) bool { return end.Sub(listed.End) > 20*time.Second }))
	for _, name := range names {
		c.startNode(name)
	}
}

// BenchmarkPowerLossAtEachStep cuts a node's power before each of the first creations, writes, syncs, renames and removals of a step. What
// was not synced is lost. The video must then survive the loss of another machine. Each case takes about five minutes.
func BenchmarkPowerLossAtEachStep(b *testing.B) {
	var losses []vfs.PowerLoss
	for kind, count := range map[string]int{"create": 3, "write": 6, "sync": 8, "rename": 2, "remove": 5} {
		for index := range count {
			losses = append(losses, vfs.PowerLoss{ChangeKind: kind, ChangeCount: index})
		}
	}
	for _, victim := range []string{"encoder", "partner", "destination"} {
		b.Run(victim, func(b *testing.B) {
			c := startCluster(b, launcher.Options{Retention: 2*minCodedRetention - time.Second}, 7, 12, 0.2, "--repair-delay=1h")
			c.waitForCodedSegments(24)
			var changes []string
			for index, loss := range losses {
				coded := c.waitForCodedSegments(24)
				newest := slices.MaxFunc(coded, func(a, b api.Segment) int { return a.End.Compare(b.End) })
				dataMachines := listDataMachines(slices.DeleteFunc(slices.Clone(coded), func(listed api.Segment) bool {
					return newest.End.Sub(listed.End) > 4*time.Second
				}))
				name, other := "", dataMachines[index%len(dataMachines)]
				switch encoder := c.findEncoder(); victim {
				case "encoder":
					name = encoder
				case "partner":
					name = c.findPartner(encoder)
				default:
					name = dataMachines[(index+1)%len(dataMachines)]
					c.eraseNodes(name)
					c.startNode(name)
				}
				loss.CountsFromRead = victim == "encoder"
				changes = append(changes, c.losePower(name, loss))
				if victim == "destination" { // It had been erased, so only coded video survives another machine.
					c.verifyWithoutNodes(coded, other)
				} else {
					c.verifyWithoutNodes(c.listSegments(b, time.Now().Add(-time.Second)), other)
				}
			}
			b.Logf("the power failed before: %q", changes)
			segments := c.waitForCodedSegments(24)
			c.eraseNodes(listDataMachines(segments)[:2]...)
			c.verifySegments(slices.DeleteFunc(segments, func(listed api.Segment) bool { return time.Since(listed.End) > minCodedRetention }))
		})
	}
}

// findGrowingCounter returns a record node outside excluded on which a counter next rises.
func (c *testCluster) findGrowingCounter(metric string, excluded ...string) (name string) {
	initial := c.listMetric(metric)
	c.waitUntil(func(t *assert.CollectT) {
		for index, value := range c.listMetric(metric) {
			if node := c.ListNodes(cluster.RoleRecord)[index]; value > initial[index] && !slices.Contains(excluded, node.Name) {
				name = node.Name
			}
		}
		require.NotEmpty(t, name)
	})
	return name
}

func (c *testCluster) findEncoder() string {
	return c.findGrowingCounter("faircam_parity_encoded_bytes_total")
}

// findPartner returns the node that writes without having a copy of new video. A listing need not ask it.
func (c *testCluster) findPartner(encoder string) string {
	excluded := []string{encoder}
	for _, listed := range c.recordFor(time.Second) {
		if time.Since(listed.End) < 3*time.Second {
			excluded = append(excluded, listed.Machines...)
		}
	}
	return c.findGrowingCounter("faircam_disk_written_segments_total", excluded...)
}

// BenchmarkUpgradeToParity upgrades a recording cluster node by node. Video from before keeps two copies. Later video is coded,
// survives two erased machines and is repaired.
func BenchmarkUpgradeToParity(b *testing.B) {
	if *releasedExecutable == "" {
		b.Skip("-released-executable is not set")
	}
	c := startCluster(b, launcher.Options{Executable: *releasedExecutable, DiskQuota: 40e9, Retention: 5 * time.Minute}, 14, 60, 0.5)
	old := c.recordFor(10 * time.Second)
	for _, role := range []cluster.Role{cluster.RoleControl, cluster.RoleGateway, cluster.RoleRecord, cluster.RoleCapture, cluster.RoleDetect} {
		for _, node := range c.ListNodes(role) {
			if role != cluster.RoleControl && role != cluster.RoleGateway {
				require.Empty(b, c.listCodedSegments(b, old[len(old)-1].End), "before the upgrade of %s", node.Name)
				require.Zero(b, c.getStorage(b).CodedBytes)
			}
			require.NoError(b, node.Signal(syscall.SIGTERM))
			<-node.Exited()
			node.Command[0] = launchertest.GetExecutable(b)
			c.startNode(node.Name)
		}
	}
	old = c.recordFor(time.Second)
	c.recordFor(25 * time.Second)
	segments := c.waitForCodedSegments(600)
	erased := listDataMachines(segments)[:2]
	for _, names := range [][]string{erased[:1], erased} {
		c.eraseNodes(names...)
		c.verifySegments(segments)
		if len(names) == 1 {
			c.verifySegments(old)
		}
		for _, name := range names {
			c.startNode(name)
		}
		c.waitForRepair(segments)
	}
	c.eraseNodes(listDataMachines(segments)[2:4]...)
	c.verifySegments(segments)
	b.ReportMetric(float64(len(segments)), "coded-segments")
}

// BenchmarkSlowEncoder reports for how long no video is coded after the only encoder's disk has become slow.
func BenchmarkSlowEncoder(b *testing.B) {
	c := startCluster(b, launcher.Options{Retention: 2*minCodedRetention - time.Second}, 10, 40, 0.2)
	c.waitForCodedSegments(200)
	require.NoError(b, c.InjectFault(b.Context(), c.findEncoder(), record.DiskFault, vfs.Faults{SyncDelay: 2 * time.Second}))
	start := time.Now()
	time.Sleep(time.Minute)
	c.waitUntil(func(t *assert.CollectT) {
		codedCameras := map[string]bool{}
		for _, listed := range c.listCodedSegments(t, time.Now()) {
			if listed.Start.Sub(start) > time.Minute {
				codedCameras[listed.Camera] = true
			}
		}
		require.Len(t, codedCameras, len(c.cameraIDs))
	})
	b.ReportMetric(time.Since(start).Seconds(), "uncoded-s")
}
