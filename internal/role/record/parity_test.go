package record_test

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/record"
)

// minCodedRetention has the shortest window, of 4 s.
const minCodedRetention = 128 * time.Second

func (c *testCluster) getStorage(t require.TestingT) api.Storage {
	status, err := c.API.GetStatus(c.t.Context())
	require.NoError(t, err)
	return status.Storage
}

func (c *testCluster) listCodedSegments(t require.TestingT, end time.Time) []api.Segment {
	return slices.DeleteFunc(c.listSegments(t, end), func(listed api.Segment) bool { return len(listed.ParityMachines) == 0 })
}

// waitForCodedSegments returns those that have one copy, once there are minCount and the cluster is healthy.
func (c *testCluster) waitForCodedSegments(minCount int) (segments []api.Segment) {
	c.waitUntil(func(t *assert.CollectT) {
		segments = slices.DeleteFunc(c.listCodedSegments(t, time.Now()), func(listed api.Segment) bool {
			return len(listed.Machines)-len(listed.ParityMachines) != 1
		})
		require.GreaterOrEqual(t, len(segments), minCount)
	})
	lowestBytes := c.getStorage(c.t).CodedBytes
	c.waitUntil(func(t *assert.CollectT) { // The encoder finishes each window before it starts the next.
		storage := c.getStorage(t)
		lowestBytes = min(lowestBytes, storage.CodedBytes) // Expiry lowers CodedBytes, and only encoding raises it.
		require.Greater(t, storage.CodedBytes, lowestBytes)
		require.Zero(t, storage.Repair.PendingBytes)
	})
	return segments
}

func (c *testCluster) eraseNodes(names ...string) {
	for _, name := range names {
		c.GetNode(name).Kill()
	}
	for _, name := range names {
		require.NoError(c.t, os.RemoveAll(c.GetNode(name).DataDir))
	}
}

// waitForRepair waits until each segment has a copy, and nothing is pending.
func (c *testCluster) waitForRepair(segments []api.Segment) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		require.Zero(t, c.getStorage(t).Repair.PendingBytes)
		hasCopy := map[string]bool{}
		for _, listed := range c.listSegments(t, findEnd(segments)) {
			hasCopy[listed.Camera+"/"+listed.ID] = len(listed.Machines) > len(listed.ParityMachines)
		}
		for _, expected := range segments {
			require.True(t, hasCopy[expected.Camera+"/"+expected.ID], "%+v", expected)
		}
		require.Zero(t, c.getStorage(t).Repair.PendingBytes)
	})
}

func findEnd(segments []api.Segment) time.Time {
	return slices.MaxFunc(segments, func(a, b api.Segment) int { return a.End.Compare(b.End) }).End
}

// listDataMachines returns the machines with the copies of segments, those with the most first.
func listDataMachines(segments []api.Segment) []string {
	counts := map[string]int{}
	for _, listed := range segments {
		if len(listed.Machines) > len(listed.ParityMachines) {
			counts[listed.Machines[0]]++
		}
	}
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], strings.Compare(a, b)) })
}

func TestCodedVideoSurvivesTwoErasedMachinesTwice(t *testing.T) {
	t.Parallel()
	// This is the longest retention with that window. Five machines would return the video to two copies after the delay.
	c := startCluster(t, launcher.Options{Retention: 2*minCodedRetention - time.Second}, 7, 12, 0.2, "--repair-delay=1h")
	segments := c.waitForCodedSegments(24)

	erased := listDataMachines(segments)[:2]
	c.eraseNodes(erased...)
	c.verifySegments(segments)
	for _, name := range erased {
		require.NoError(t, c.GetNode(name).Start())
	}
	c.waitForRepair(segments)

	survivors := slices.DeleteFunc(listDataMachines(segments), func(name string) bool { return slices.Contains(erased, name) })
	c.eraseNodes(survivors[0], segments[0].ParityMachines[0])
	c.verifySegments(segments)
}

// listMetric returns the first sample of a metric on each running record node.
func (c *testCluster) listMetric(name string) []float64 {
	return c.listRoleMetric(cluster.RoleRecord, name)
}

func (c *testCluster) listRoleMetric(role cluster.Role, name string) (values []float64) {
	for _, node := range c.ListNodes(role) {
		if !node.IsRunning() {
			continue
		}
		response, err := http.Get(node.MetricsURL + "/metrics")
		require.NoError(c.t, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(c.t, errors.Join(err, response.Body.Close()))
		if match := regexp.MustCompile(`\n` + name + `(?:\{.*\})? (.*)`).FindSubmatch(text); match != nil {
			value, err := strconv.ParseFloat(string(match[1]), 64)
			require.NoError(c.t, err)
			values = append(values, value)
		}
	}
	require.NotEmpty(c.t, values, name)
	return values
}

func (c *testCluster) sumMetric(name string) (total float64) {
	for _, value := range c.listMetric(name) {
		total += value
	}
	return total
}

func (c *testCluster) sumVideoBytes(end time.Time) (total float64) {
	for _, listed := range c.listSegments(c.t, end) {
		total += float64(listed.Size)
	}
	return total
}

// BenchmarkParity records 150 uneven cameras on 14 machines. It reports the disk space for each byte of video once the
// journals are gone, the record nodes' CPU time and control's commits. A retention of zero keeps two copies. It writes up to 6 GB.
func BenchmarkParity(b *testing.B) {
	for _, retention := range []time.Duration{0, 10 * time.Minute} {
		b.Run(fmt.Sprint("retention_", retention), func(b *testing.B) {
			c := startCluster(b, launcher.Options{DiskQuota: 200e9, Retention: retention}, 14, 150, 2)
			c.recordFor(20 * time.Second)
			countCommits := func() float64 {
				return c.listRoleMetric(cluster.RoleControl, "faircam_control_commit_seconds_count")[0]
			}
			initialCommitCount := countCommits()
			start, initialSeconds := time.Now(), c.sumMetric("process_cpu_seconds_total")
			b.ReportMetric(c.watchLag(func(api.Repair) bool { return time.Since(start) > 48*time.Second }), "lag-ms")
			seconds, end := c.sumMetric("process_cpu_seconds_total")-initialSeconds, time.Now()
			b.ReportMetric(countCommits()-initialCommitCount, "control-commits")
			b.ReportMetric(seconds/(c.sumVideoBytes(end)-c.sumVideoBytes(start))*1e9, "cpu-s/GB")
			for _, id := range c.cameraIDs {
				require.NoError(b, c.API.RemoveCamera(b.Context(), id))
			}
			time.Sleep(cluster.ComputeParityWindow(retention) + 25*time.Second) // An open volume has preallocated space.
			storage, videoBytes := c.getStorage(b), c.sumVideoBytes(time.Now())
			b.ReportMetric(float64(storage.CodedBytes)/videoBytes, "coded-share")
			b.ReportMetric(float64(storage.ParityBytes)/videoBytes, "parity-B/B")
			for _, node := range c.ListNodes(cluster.RoleRecord) { // An orderly stop truncates the open volumes.
				require.NoError(b, node.Signal(syscall.SIGTERM))
			}
			var rawBytes int64
			for _, node := range c.ListNodes(cluster.RoleRecord) {
				<-node.Exited()
				files, err := os.ReadDir(filepath.Join(node.DataDir, "volumes"))
				require.NoError(b, err)
				for _, file := range files {
					info, err := file.Info()
					require.NoError(b, err)
					rawBytes += info.Size()
				}
			}
			b.ReportMetric(float64(rawBytes)/videoBytes, "raw-B/B")
		})
	}
}

// BenchmarkErasureUnderLoad erases two machines of 18 in six racks, and after the repair a rack, while 150 cameras record.
// Every coded segment must read back after each. It writes up to 6 GB.
func BenchmarkErasureUnderLoad(b *testing.B) {
	counts := launcher.NodeCounts{Control: 1, Capture: 2, Record: 18, Detect: 1, Gateway: 1, Racks: 6}
	c := startCluster(b, launcher.Options{DiskQuota: 200e9, Retention: 10 * time.Minute, Nodes: counts.BuildSpecs()}, 0, 150, 1)
	c.recordFor(35 * time.Second)
	segments := c.waitForCodedSegments(2000)
	steps := map[string][]string{"machines": listDataMachines(segments)[:2]}
	for _, node := range c.ListNodes(cluster.RoleRecord) {
		if node.FailureDomain == c.GetNode(segments[0].ParityMachines[0]).FailureDomain {
			steps["rack"] = append(steps["rack"], node.Name)
		}
	}
	for _, step := range []string{"machines", "rack"} {
		erasedAt := time.Now()
		c.eraseNodes(steps[step]...)
		var slowest time.Duration
		for _, expected := range segments {
			if start := time.Now(); slices.Contains(steps[step], expected.Machines[0]) && time.Since(erasedAt) < time.Second {
				_, err := c.API.ListSegments(b.Context(), expected.Camera, expected.Start, expected.End)
				require.NoError(b, err)
				c.verifySegments([]api.Segment{expected})
				slowest = max(slowest, time.Since(start))
			}
		}
		b.ReportMetric(slowest.Seconds()*1000, step+"-playback-ms")
		c.verifySegments(segments)
		for _, name := range steps[step] {
			require.NoError(b, c.GetNode(name).Start())
		}
		b.ReportMetric(c.watchLag(func(repair api.Repair) bool { return repair.PendingBytes == 0 }), step+"-lag-ms")
		c.waitForRepair(segments)
		b.ReportMetric(time.Since(erasedAt).Seconds(), step+"-repair-s")
	}
	c.verifySegments(segments)
	b.ReportMetric(float64(len(segments)), "segments")
}

// verifyUnexpiredSegments reads what has at least 20 s of its retention left, and requires that control lists no loss.
func (c *testCluster) verifyUnexpiredSegments(segments []api.Segment) {
	c.t.Helper()
	c.verifySegments(slices.DeleteFunc(slices.Clone(segments), func(listed api.Segment) bool {
		return time.Since(listed.End) > minCodedRetention-20*time.Second
	}))
	losses, err := c.API.ListLosses(c.t.Context())
	require.NoError(c.t, err)
	require.Empty(c.t, losses)
}

// BenchmarkCodedVideoThroughItsLifetime takes four minutes. It cuts the power of an encoder and other nodes, decommissions the
// encoder, shortens one camera's retention and lengthens another's, and holds video that is about to expire.
func BenchmarkCodedVideoThroughItsLifetime(b *testing.B) {
	c := startCluster(b, launcher.Options{DiskQuota: 40e9, Retention: minCodedRetention}, 9, 24, 0.5)
	first := c.waitForCodedSegments(200)
	rowHolder := first[0].ParityMachines[0]
	for index := range 6 {
		name := []string{rowHolder, listDataMachines(first)[index]}[index%2]
		require.NoError(b, c.InjectFault(b.Context(), name, record.PowerLossFault, struct{}{}))
		<-c.GetNode(name).Exited()
		c.verifySegments(first)
		require.NoError(b, c.GetNode(name).Start())
		c.verifyUnexpiredSegments(c.recordFor(2300 * time.Millisecond))
	}
	segments, start := c.recordFor(time.Second), time.Now()
	require.NoError(b, c.API.DecommissionNode(b.Context(), rowHolder))
	c.waitUntil(func(t *assert.CollectT) {
		require.EqualValues(t, cluster.NodeRemoved, c.getNodeStatus(t, rowHolder).State)
	})
	b.ReportMetric(time.Since(start).Seconds(), "decommission-s")
	c.eraseNodes(rowHolder)
	c.verifyUnexpiredSegments(segments)

	held := slices.MinFunc(first, func(a, b api.Segment) int { return a.End.Compare(b.End) })
	others := slices.DeleteFunc(slices.Clone(c.cameraIDs), func(id string) bool { // The first two start without parity.
		return id == held.Camera || !slices.ContainsFunc(first, func(listed api.Segment) bool { return listed.Camera == id })
	})
	lengthened, shortened := others[0], others[1]
	setRetention := func(id, retention string) {
		camera, err := c.API.GetCamera(b.Context(), id)
		require.NoError(b, err)
		_, err = c.API.PutCamera(b.Context(), id, api.CameraSpec{
			MainURL: camera.MainURL, BitrateMbps: camera.BitrateMbps, Retention: &retention, Confirm: true,
		})
		require.NoError(b, err)
	}
	setRetention(lengthened, "1h")
	time.Sleep(time.Until(held.End.Add(minCodedRetention - time.Second)))
	_, err := c.API.CreateHold(b.Context(), held.Camera, api.HoldRequest{Start: held.Start, End: held.End})
	require.NoError(b, err)
	time.Sleep(30 * time.Second)
	c.waitUntil(func(t *assert.CollectT) {
		require.Zero(t, c.getStorage(t).Repair.PendingBytes)
		expired, err := c.API.ListSegments(b.Context(), shortened, c.start, held.End.Add(15*time.Second))
		require.NoError(t, err)
		require.Empty(t, expired)
	})
	c.verifySegments(slices.DeleteFunc(slices.Clone(first), func(listed api.Segment) bool { return listed.Camera != lengthened }))

	segments, start = c.recordFor(time.Second), time.Now()
	setRetention(shortened, "20s")
	c.waitUntil(func(t *assert.CollectT) {
		expired, err := c.API.ListSegments(b.Context(), shortened, c.start, time.Now().Add(-30*time.Second))
		require.NoError(t, err)
		require.Empty(t, expired)
	})
	b.ReportMetric(time.Since(start).Seconds(), "shortening-s")
	listed, err := c.API.ListSegments(b.Context(), held.Camera, held.Start, held.End)
	require.NoError(b, err)
	c.eraseNodes(listed[0].Machines[0])
	c.verifyUnexpiredSegments(slices.DeleteFunc(segments, func(listed api.Segment) bool { return listed.Camera == shortened }))
	c.eraseNodes(listed[0].Machines[1])
	c.verifySegments([]api.Segment{held})
}
