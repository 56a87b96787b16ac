package search

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/launchertest"
	"github.com/faircam/faircam/internal/testutil/loopbacktest"
)

const (
	bitrateMbps, camerasPerMachine = 0.02, 250
	searcherCount                  = 20
	// The phases without and with searchers alternate roundCount times.
	roundCount, phaseDuration = 3, 10 * time.Second
	maxAlertDelay, maxLag     = 3 * time.Second, 5 * time.Second
)

// searchCase is one `faircam search`.
type searchCase struct {
	name      string
	arguments []string
	dayCount  int
	expected  []byte // its first output
}

// rig is a cluster whose gateways and clients have CPUs of their own, as they would have machines.
type rig struct {
	*launcher.Cluster
	t            *testing.T
	clientPrefix []string
	historyStart time.Time
}

func startRig(t *testing.T, cameraCount int) *rig {
	cpus := launchertest.ListCPUs(t)
	r := &rig{t: t, clientPrefix: launchertest.PinToCPUs(cpus[:len(cpus)/4])}
	options := launcher.Options{
		// The index gets 1% of each node's quota or free space, so the station's needs 12 nodes.
		DataDir: t.TempDir(), EnableFaultInjection: true, DiskQuota: 1e12,
		Nodes: launcher.NodeCounts{Control: 1, Machines: launcher.MachineCount(max(cameraCount/camerasPerMachine, 12)), Gateway: 2}.BuildSpecs(),
	}
	for index := range options.Nodes {
		spec := &options.Nodes[index]
		spec.CommandPrefix = launchertest.PinToCPUs(cpus[len(cpus)/4:])
		switch spec.Role {
		case cluster.RoleGateway:
			spec.CommandPrefix = r.clientPrefix
		case cluster.RoleRecord: // The nodes share a disk, whose measured rate admission would divide.
			spec.Args = append(spec.Args, "--disk-bandwidth=100MB")
		}
	}
	r.historyStart = prepareHistory(t, options)
	r.Cluster = launchertest.StartCluster(t, options)

	var configs []simulator.CameraConfig
	for index := range cameraCount {
		stream := simulator.StreamConfig{BitrateMbps: bitrateMbps, FPS: 5}
		configs = append(configs, simulator.CameraConfig{
			ID: getCameraID(index), Main: stream, Sub: stream, Intrusions: simulator.IntrusionConfig{MeanInterval: 2 * time.Minute},
		})
	}
	simulation, err := simulator.Start(simulator.Options{Seed: 1, ListenAddress: loopbacktest.ReserveAddress(t), Cameras: configs})
	require.NoError(t, err)
	t.Cleanup(simulation.Close)
	var cameras []api.CameraInput
	for index, camera := range simulation.ListCameras() {
		cameras = append(cameras, makeCamera(index, camera.MainURL, camera.SubURL))
	}
	putCameras(t, r.Cluster, cameras)
	require.Eventually(t, func() bool {
		cameras, err := r.API.ListCameras(t.Context())
		return err == nil && !slices.ContainsFunc(cameras, func(camera api.Camera) bool {
			return camera.State != "recording" || camera.FramesAnalyzed < 25
		})
	}, 2*time.Minute, time.Second)
	return r
}

// runSearch returns the duration of the command, and requires the output of the case's first run.
func (r *rig) runSearch(measured *searchCase, gatewayIndex int) time.Duration {
	gateways := r.ListNodes(cluster.RoleGateway)
	arguments := slices.Concat(r.clientPrefix, []string{
		launchertest.GetExecutable(r.t), "search", "--json", "--region=0.4,0.4,0.5,0.5", "--start=" + r.historyStart.Format(time.RFC3339),
		"--end=" + r.historyStart.Add(time.Duration(measured.dayCount)*day).Format(time.RFC3339),
	}, measured.arguments)
	command, start := exec.Command(arguments[0], arguments[1:]...), time.Now()
	command.Env, command.Stderr = []string{"FAIRCAM_URL=" + gateways[gatewayIndex%len(gateways)].APIURL, "FAIRCAM_TOKEN=" + r.AdminToken}, os.Stderr
	output, err := command.Output()
	duration := time.Since(start)
	assert.NoError(r.t, err, measured.name)
	if measured.expected == nil {
		var results []api.Activity
		assert.NoError(r.t, json.Unmarshal(output, &results))
		assert.False(r.t, len(results) == 0 || slices.ContainsFunc(results, func(result api.Activity) bool {
			return len(result.Items) < 1000 || len(result.Unindexed) > 0
		}), "%s: %.99q", measured.name, output)
		measured.expected = output
	}
	assert.True(r.t, bytes.Equal(measured.expected, output), "%s has another result", measured.name)
	return duration
}

// samples collects durations by name.
type samples struct {
	mutex  sync.Mutex
	values map[string][]time.Duration
}

func (s *samples) add(name string, value time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.values[name] = append(s.values[name], value)
}

// printSummary returns the largest value.
func (s *samples) printSummary(name string) time.Duration {
	values := slices.Sorted(slices.Values(s.values[name]))
	if len(values) == 0 {
		return 0
	}
	getQuantile := func(share float64) int64 { return values[int(share*float64(len(values)-1))].Milliseconds() }
	fmt.Printf("%-40s %7d samples, ms: median %5d, p99 %5d, max %5d\n", name, len(values), getQuantile(0.5), getQuantile(0.99), getQuantile(1))
	return values[len(values)-1]
}

// observePhase samples the time from capture to each alert's receipt, and every camera's recording lag, until ctx ends.
func (r *rig) observePhase(ctx context.Context, phase string, results *samples) {
	var group sync.WaitGroup
	group.Go(func() {
		_ = r.API.StreamEvents(ctx, apiclient.EventOptions{Types: []string{api.EventAlert}}, func(event apiclient.Event) error {
			var alert api.Alert
			assert.NoError(r.t, json.Unmarshal(event.Data, &alert))
			results.add("alert, "+phase, time.Since(alert.CaptureTime))
			return nil
		})
	})
	for concurrency.Sleep(ctx, 1700*time.Millisecond) { // The interval is no multiple of a segment's duration.
		cameras, err := r.API.ListCameras(r.t.Context())
		assert.NoError(r.t, err)
		for _, camera := range cameras {
			results.add("recording lag, "+phase, time.Duration(camera.RecordingLagMS*float64(time.Millisecond)))
		}
	}
	group.Wait()
}

// requireLiveIndex checks that a hundred of the cameras have a complete index of half a minute, unless they have
// moved: a new owner has no picture to compare its first with.
func (r *rig) requireLiveIndex(cameraCount int) {
	start, end := time.Now().Add(-50*time.Second), time.Now().Add(-20*time.Second)
	for index := 0; index < cameraCount; index += max(cameraCount/100, 1) {
		found, err := r.API.SearchActivity(r.t.Context(), getCameraID(index), apiclient.BuildRangeQuery(start, end))
		require.NoError(r.t, err)
		if len(found.Unindexed) > 0 {
			camera, err := r.API.GetCamera(r.t.Context(), getCameraID(index))
			require.NoError(r.t, err)
			assert.True(r.t, camera.LastMove != nil && camera.LastMove.Time.After(start.Add(-5*time.Second)), "%s lacks %v", camera.ID, found.Unindexed)
		}
	}
}

// TestSearchBesideRecording times `faircam search` on a cold index of the worst case, and then lets searcherCount clients repeat
// it without a pause. All cameras are recorded, analyzed and indexed meanwhile.
func TestSearchBesideRecording(t *testing.T) {
	cameraCount, _ := strconv.Atoi(os.Getenv("FAIRCAM_SEARCH_CAMERAS"))
	if cameraCount < stationSize {
		t.Skipf("FAIRCAM_SEARCH_CAMERAS is not a number of at least %d", stationSize)
	}
	r, results := startRig(t, cameraCount), &samples{values: map[string][]time.Duration{}}
	cases := []*searchCase{{name: "80 cameras for a day", arguments: []string{"--site", stationName}, dayCount: 1}}
	for index := range longHistoryCount {
		cases = append(cases, &searchCase{name: "14 days", arguments: []string{getCameraID(index)}, dayCount: dayCount})
	}
	for index := len(cases); index < searcherCount; index++ {
		cases = append(cases, &searchCase{name: "a day", arguments: []string{getCameraID(index)}, dayCount: 1})
	}
	unjoined := &searchCase{name: "14 days, not joined", arguments: []string{getCameraID(0), "--join-seconds=0"}, dayCount: dayCount}
	for index, next := range slices.Concat(cases, cases[:1], cases[:1], slices.Repeat([]*searchCase{unjoined}, 3)) {
		directories, _ := filepath.Glob(filepath.Join(r.DataDir, "*/volumes/activity"))
		for _, directory := range directories {
			measure.EvictDirectory(directory)
		}
		results.add(next.name+", alone and cold", r.runSearch(next, index))
	}

	phases := []string{"no search", fmt.Sprint(searcherCount, " searchers")}
	for round := range 2 * roundCount {
		ctx, cancel := context.WithTimeout(t.Context(), phaseDuration)
		var group sync.WaitGroup
		for index, next := range cases[:round%2*searcherCount] {
			group.Go(func() {
				for ctx.Err() == nil {
					results.add(next.name+", "+phases[1], r.runSearch(next, index))
				}
			})
		}
		r.observePhase(ctx, phases[round%2], results)
		group.Wait()
		cancel()
	}
	r.requireLiveIndex(cameraCount)
	for _, name := range slices.Sorted(maps.Keys(results.values)) {
		if worst := results.printSummary(name); strings.HasPrefix(name, "alert") {
			assert.Less(t, worst, maxAlertDelay, name)
		} else if strings.HasPrefix(name, "recording lag") {
			assert.Less(t, worst, maxLag, name)
		}
	}
	for _, phase := range phases {
		assert.NotEmpty(t, results.values["alert, "+phase], phase)
	}
}
