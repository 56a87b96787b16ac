package footage

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/launchertest"
)

const (
	// A person enters the zone at entryTime of the clip. The streams start at spreadSeconds different seconds from
	// firstSecond, so all keyframes are in phase.
	entryTime                   = 50.3
	firstSecond, spreadSeconds  = 32, 10
	rushDuration, maxAlertDelay = 24 * time.Second, 3.0
	// measurementDelay lets the capture nodes measure their cameras.
	measurementDelay = 6 * time.Second
)

func (r *rig) addRushStreams(prefix string, frames []media.Frame) (urls []string) {
	const fps = 25
	for offset := range spreadSeconds {
		urls = append(urls, r.server.addStream(fmt.Sprint(prefix, offset), frames, (firstSecond+offset)*fps))
	}
	return urls
}

func getRushID(index int) string { return fmt.Sprint("camera-", index) }

// checkRushAlerts requires that each camera's first alert is that of its entry, and is in time.
func checkRushAlerts(t *testing.T, cameraCount int, observations map[string]*observation) string {
	var delays []float64
	for index := range cameraCount {
		id, entry := getRushID(index), entryTime-float64(firstSecond+index%spreadSeconds)
		seen := cmp.Or(observations[id], &observation{})
		first := slices.IndexFunc(seen.captureTimes, func(time float64) bool { return time >= entry-labelTolerance })
		if assert.Zero(t, first, "%s: the entry at %.1f s has the alerts %.1f", id, entry, seen.captureTimes) {
			delays = append(delays, seen.receiveTimes[first]-entry)
			assert.LessOrEqual(t, delays[len(delays)-1], maxAlertDelay, id)
		}
	}
	require.NotEmpty(t, delays)
	slices.Sort(delays)
	return fmt.Sprintf("%d alerts after %.2f s at the median and %.2f s at worst", len(delays), delays[len(delays)/2],
		delays[len(delays)-1])
}

// admitUntilRefused returns the number of cameras, and the last refusal.
func (r *rig) admitUntilRefused(urls []string) (count int, refusal error) {
	for previous := -1; count > previous; time.Sleep(measurementDelay) {
		for previous, refusal = count, nil; refusal == nil; count++ {
			_, refusal = r.API.PutCamera(r.t.Context(), getRushID(count), api.CameraSpec{
				MainURL: r.mainURL, SubURL: urls[count%spreadSeconds], BitrateMbps: 0.1, Zones: []api.Zone{campusZone},
			})
		}
		count--
		require.Equal(r.t, http.StatusServiceUnavailable, apiclient.GetStatusCode(refusal), refusal)
	}
	return count, refusal
}

// readMachineCPUTime returns that of the capture nodes' processes, with the nodes that they host and their children.
func (r *rig) readMachineCPUTime() (total time.Duration) {
	for _, node := range r.ListNodes(cluster.RoleCapture) {
		total += readUsage(append(listChildren(node.PID()), node.PID())...).cpuTime
	}
	return total
}

// TestTrainOnEveryCamera is the worst case of one machine of four cores that captures and detects. It has as many cameras
// as admission allows, a train passes each all the time, and a person enters every zone within 10 s.
func TestTrainOnEveryCamera(t *testing.T) {
	const coreCount, minCamerasPerCore = 4, 40
	clips, cpus := newLibrary(t), launchertest.ListCPUs(t)
	if len(cpus) < 2*coreCount {
		t.Skipf("the machine, the other nodes and the cameras need %d CPUs", 2*coreCount)
	}
	frames, nodes := clips.readScenes(t, "before-train")["before-train"], buildNodes(1)
	for index := range nodes {
		spec := &nodes[index]
		spec.CommandPrefix = launchertest.PinToCPUs(cpus[coreCount:])
		if spec.Role == cluster.RoleCapture || spec.Role == cluster.RoleDetect {
			spec.Machine, spec.CommandPrefix = "analysis", launchertest.PinToCPUs(cpus[:coreCount])
		}
	}
	launcher.ShareProcesses(nodes)
	r := startRig(t, clips, nodes, true)
	count, refusal := r.admitUntilRefused(r.addRushStreams("train-", frames))
	assert.GreaterOrEqual(t, count, minCamerasPerCore*coreCount)
	clipStart, start, before := r.startClips(), time.Now(), r.readMachineCPUTime()
	analyzedBefore, _ := r.countFrames()
	observations := r.observeFeed(rushDuration, clipStart)
	cpuTime, elapsed := r.readMachineCPUTime()-before, time.Since(start).Seconds()
	analyzedCount, _ := r.countFrames()
	fmt.Printf("%.1f cameras/core at %.1f samples/s use %.2f of %d cores: %s\n%v\n", float64(count)/coreCount,
		(analyzedCount-analyzedBefore)/elapsed/float64(count), cpuTime.Seconds()/elapsed, coreCount,
		checkRushAlerts(t, count, observations), refusal)
	status, err := r.API.GetStatus(t.Context())
	require.NoError(t, err)
	assert.True(t, slices.ContainsFunc(status.Problems, func(problem api.Health) bool { return problem.Kind == "detection_overload" }))
}

// TestNamedFailures is the scenario of the sizing guide. Four converged machines of two cores record 4 Mbit/s, decode and run
// the model. While the people enter, an eighth of the cameras returns from an outage at once, a disk takes 2 s to sync, some
// feeds stall and a detect node hangs.
func TestNamedFailures(t *testing.T) {
	const machineCount, coreCount, maxLag = 4, 2, 5 * time.Second
	const healthyCount, vanishingCount, stallingCount = 120, 18, 6
	clips, cpus, ctx := newLibrary(t), launchertest.ListCPUs(t), t.Context()
	if len(cpus) < 2*machineCount*coreCount {
		t.Skipf("the machines, the other nodes and the cameras need %d CPUs", 2*machineCount*coreCount)
	}
	frames, nodes := clips.readScenes(t, "cbr", "main"), launcher.NodeCounts{Control: 1, Machines: machineCount, Gateway: 1}.BuildSpecs()
	machineCPUs := map[string][]string{}
	for index := range nodes {
		spec, allowed := &nodes[index], cpus[machineCount*coreCount:]
		if spec.Role != cluster.RoleControl && spec.Role != cluster.RoleGateway {
			if machineCPUs[spec.Machine] == nil {
				machineCPUs[spec.Machine] = cpus[len(machineCPUs)*coreCount:][:coreCount]
			}
			allowed = machineCPUs[spec.Machine]
		}
		if spec.Role == cluster.RoleRecord { // The nodes share a disk, whose measured rate admission would divide.
			spec.Args = append(spec.Args, "--disk-bandwidth=100MB")
		}
		spec.CommandPrefix = launchertest.PinToCPUs(allowed)
	}
	r := startRig(t, clips, nodes, true)
	for first, group := 0, 0; group < 3; group++ {
		prefix, count := []string{"healthy-", "vanishing-", "stalling-"}[group], []int{healthyCount, vanishingCount, stallingCount}[group]
		mainURLs, subURLs := r.addRushStreams(prefix+"main-", frames["main"]), r.addRushStreams(prefix, frames["cbr"])
		for index := first; index < first+count; index++ {
			_, err := r.API.PutCamera(ctx, getRushID(index), api.CameraSpec{
				MainURL: mainURLs[index%spreadSeconds], SubURL: subURLs[index%spreadSeconds], BitrateMbps: 4.2, Zones: []api.Zone{campusZone},
			})
			require.NoError(t, err)
		}
		first += count
	}
	start, before := r.startClips(), r.readMachineCPUTime()
	var worstLag float64
	var faults sync.WaitGroup
	faults.Go(func() {
		time.Sleep(time.Until(start.Add(3 * time.Second)))
		r.server.setOutage("vanishing-")
		time.Sleep(5 * time.Second)
		r.server.stalledPrefix.Store(new("stalling-"))
		assert.NoError(t, r.InjectFault(ctx, "record-0", "disk", vfs.Faults{SyncDelay: 2 * time.Second}))
		assert.NoError(t, r.InjectFault(ctx, "detect-1", detector.FaultName, detector.Fault{Hang: true}))
		time.AfterFunc(4*time.Second, func() { r.server.setOutage("") })
		for ; time.Since(start) < rushDuration; time.Sleep(250 * time.Millisecond) {
			cameras, err := r.API.ListCameras(ctx)
			assert.NoError(t, err)
			for _, camera := range cameras {
				if strings.Contains(camera.MainURL, "healthy-") {
					worstLag = max(worstLag, camera.RecordingLagMS)
				}
			}
		}
	})
	observations := r.observeFeed(rushDuration, start)
	faults.Wait()
	const totalCount = healthyCount + vanishingCount + stallingCount
	fmt.Printf("%d cameras use %.2f of %d cores: %s; recording lag at most %.0f ms\n", totalCount,
		(r.readMachineCPUTime()-before).Seconds()/time.Since(start).Seconds(), machineCount*coreCount,
		checkRushAlerts(t, healthyCount, observations), worstLag)
	assert.Less(t, worstLag, float64(maxLag.Milliseconds()))
	for index := range healthyCount + vanishingCount {
		gaps, err := r.API.ListGaps(ctx, getRushID(index), start.Add(time.Second), start.Add(rushDuration-maxLag))
		require.NoError(t, err)
		if assert.Equal(t, index >= healthyCount, len(gaps) > 0, "%s: %+v", getRushID(index), gaps) && len(gaps) > 0 {
			assert.NotNil(t, gaps[len(gaps)-1].End, "%s has not returned", getRushID(index))
		}
	}
}
