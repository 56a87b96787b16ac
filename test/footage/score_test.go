package footage

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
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
	"github.com/faircam/faircam/internal/cli/up"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/launchertest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

const (
	maxLatency = 1.0 // seconds from an entry until its alert is received
	// labelTolerance is how much earlier than its label an entry may be seen, in seconds.
	labelTolerance = 0.5
)

var detectors = []string{"motion", "inference"}

// rig is a cluster with its cameras.
type rig struct {
	*launcher.Cluster
	t       *testing.T
	server  *cameraServer
	mainURL string // a stream that costs almost nothing to record
}

func buildNodes(captureCount int) []launcher.NodeSpec {
	return launcher.NodeCounts{Control: 1, Capture: captureCount, Record: 2, Detect: 1, Gateway: 1}.BuildSpecs()
}

func startRig(t *testing.T, clips *library, nodes []launcher.NodeSpec, usesModel bool) *rig {
	if usesModel {
		up.ModelFlags{
			InferenceModelFile: filepath.Join(clips.footage, "yolox_nano.onnx"), OnnxruntimeLibrary: mediatest.GetONNXRuntime(t),
		}.AddToNodes(nodes)
	}
	r := &rig{t: t, server: startCameraServer(t)}
	r.Cluster = launchertest.StartCluster(t, launcher.Options{Nodes: nodes, EnableFaultInjection: true, DiskQuota: 8e9})
	main := mediatest.EncodeClip(t, "color=gray:64x64:5:d=10", "-c:v libx264 -g 5 -bf 0")
	r.mainURL = r.server.addStream("main", mediatest.ReadFrames(t, main), 0)
	return r
}

func (r *rig) putCamera(id, detector, subURL string, shown scene) {
	spec := api.CameraSpec{
		MainURL: r.mainURL, SubURL: subURL, BitrateMbps: 0.1, Detector: detector, Site: id, Zones: []api.Zone{shown.zone},
	}
	if shown.maxObjectArea > 0 && detector == "motion" {
		spec.Detection = &api.DetectionOptions{MaxObjectArea: shown.maxObjectArea}
	}
	_, err := r.API.PutCamera(r.t.Context(), id, spec)
	require.NoError(r.t, err)
}

// startClips waits until every camera is analyzed.
func (r *rig) startClips() time.Time {
	require.Eventually(r.t, func() bool {
		cameras, err := r.API.ListCameras(r.t.Context())
		return err == nil && !slices.ContainsFunc(cameras, func(camera api.Camera) bool { return camera.FramesAnalyzed < 5 })
	}, time.Minute, 100*time.Millisecond)
	return r.server.startClips()
}

func getDuration(frames []media.Frame) float64 {
	return frames[len(frames)-1].Time.Sub(frames[0].Time).Seconds()
}

// observation is what the feed delivered for one camera. Times are seconds of the clip.
type observation struct {
	captureTimes, receiveTimes []float64
	boxes                      []detector.Box
	blindCauses                []string
}

func (r *rig) observeFeed(duration time.Duration, start time.Time) map[string]*observation {
	ctx, cancel := context.WithDeadline(r.t.Context(), start.Add(duration))
	defer cancel()
	observations := map[string]*observation{}
	options := apiclient.EventOptions{Types: []string{api.EventAlert, api.EventHealth}}
	_ = r.API.StreamEvents(ctx, options, func(event apiclient.Event) error {
		var item struct {
			Camera, Cause string
			Healthy       bool
			Box           detector.Box
			CaptureTime   time.Time `json:"capture_time"`
		}
		require.NoError(r.t, json.Unmarshal(event.Data, &item))
		seen := cmp.Or(observations[item.Camera], &observation{})
		observations[item.Camera] = seen
		if event.Type == api.EventAlert {
			seen.captureTimes = append(seen.captureTimes, item.CaptureTime.Sub(start).Seconds())
			seen.boxes = append(seen.boxes, item.Box)
			seen.receiveTimes = append(seen.receiveTimes, time.Since(start).Seconds())
		} else if !item.Healthy {
			seen.blindCauses = append(seen.blindCauses, item.Cause)
		}
		return nil
	})
	return observations
}

// score sums the scenes of one detector.
type score struct {
	entryCount, missedCount, falseCount, furtherCount int
	worstLatency, emptySeconds                        float64
}

// addScene returns a description of the scene's result.
func (s *score) addScene(t *testing.T, id string, shown scene, seen *observation, duration float64) string {
	var latencies, falseTimes []float64
	furtherCount := 0
	for _, entry := range shown.entries {
		index := slices.IndexFunc(seen.captureTimes, func(time float64) bool { return time >= entry-labelTolerance })
		s.entryCount++
		if !assert.True(t, index >= 0 && seen.receiveTimes[index] <= entry+maxLatency,
			"%s: the entry at %g s has no alert in time: %.2f", id, entry, seen.receiveTimes) {
			s.missedCount++
			continue
		}
		latencies, furtherCount = append(latencies, seen.receiveTimes[index]-entry), furtherCount-1
		s.worstLatency = max(s.worstLatency, seen.receiveTimes[index]-entry)
	}
	s.emptySeconds += duration
	for _, interval := range shown.occupied {
		s.emptySeconds -= min(interval[1], duration) - interval[0]
	}
	for _, time := range seen.captureTimes {
		if slices.ContainsFunc(shown.occupied, func(interval [2]float64) bool {
			return interval[0] <= time && time < interval[1]
		}) {
			furtherCount++
		} else if time > 0 && time < duration { // After its end a clip repeats.
			falseTimes = append(falseTimes, time)
		}
	}
	if strings.HasPrefix(id, "inference") && len(shown.entries) == 0 {
		assert.Empty(t, falseTimes, "%s: the model has alerted on an empty zone, a train or lighting", id)
	}
	s.falseCount, s.furtherCount = s.falseCount+len(falseTimes), s.furtherCount+furtherCount
	return fmt.Sprintf("%-28s latency %.2f, %d further, false at %.1f", id, latencies, furtherCount, falseTimes)
}

func TestScore(t *testing.T) {
	clips := newLibrary(t)
	var names []string
	for _, shown := range scenes {
		names = append(names, shown.name)
	}
	frames := clips.readScenes(t, names...)
	r := startRig(t, clips, buildNodes(1), true)
	for _, shown := range scenes {
		url := r.server.addStream(shown.name, frames[shown.name], 0)
		for _, detector := range detectors {
			r.putCamera(detector+"-"+shown.name, detector, url, shown)
		}
	}
	observations := r.observeFeed(80*time.Second, r.startClips())
	for _, detector := range detectors {
		var total score
		for _, shown := range scenes {
			id := detector + "-" + shown.name
			seen := cmp.Or(observations[id], &observation{})
			if shown.blindCause != "" {
				assert.Equal(t, []string{shown.blindCause}, seen.blindCauses, id)
				continue
			}
			assert.Empty(t, seen.blindCauses, id)
			fmt.Println(total.addScene(t, id, shown, seen, getDuration(frames[shown.name])))
		}
		fmt.Printf("%s: %d of %d entries within %g s, worst %.2f s; %d further alerts in occupied zones; "+
			"%d false alerts in %.0f s, or %.1f an hour\n", detector, total.entryCount-total.missedCount, total.entryCount,
			maxLatency, total.worstLatency, total.furtherCount, total.falseCount, total.emptySeconds,
			float64(total.falseCount)*3600/total.emptySeconds)
	}
}
