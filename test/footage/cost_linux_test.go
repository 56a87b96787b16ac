package footage

import (
	"fmt"
	"image"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector/inference"
	"github.com/faircam/faircam/internal/detector/inference/onnx"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// The cameras start at evenly spaced times of their clip, so that together they show all of it.
const (
	cameraCount     = 32
	warmUpDuration  = 5 * time.Second
	measureDuration = 20 * time.Second
)

// usage is that of a node's process, or the sum of its children.
type usage struct {
	cpuTime   time.Duration
	megabytes float64 // proportional set size
}

func readUsage(processIDs ...int) (total usage) {
	for _, id := range processIDs {
		cpuTime, _ := measure.ReadCPUTime(id)
		summary, _ := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", id))
		var kilobytes float64
		_, rest, _ := strings.Cut(string(summary), "\nPss:")
		_, _ = fmt.Sscan(rest, &kilobytes)
		total = usage{total.cpuTime + cpuTime, total.megabytes + kilobytes/1000}
	}
	return total
}

func listChildren(parent int) (ids []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range paths {
		stat, _ := os.ReadFile(path)
		if fields := strings.Fields(string(stat)); len(fields) > 3 && fields[3] == strconv.Itoa(parent) {
			id, _ := strconv.Atoi(fields[0])
			ids = append(ids, id)
		}
	}
	return ids
}

// readParts returns the usage of the decoders, of the capture node itself, and of the detect node with its model.
func (r *rig) readParts() [3]usage {
	capture, detect := r.ListNodes(cluster.RoleCapture)[0].PID(), r.ListNodes(cluster.RoleDetect)[0].PID()
	if capture == detect { // The model then counts with the decoders, and the detect node with the capture node.
		return [3]usage{readUsage(listChildren(capture)...), readUsage(capture)}
	}
	return [3]usage{
		readUsage(listChildren(capture)...), readUsage(capture), readUsage(append(listChildren(detect), detect)...),
	}
}

// countFrames returns the samples of all cameras so far.
func (r *rig) countFrames() (analyzedCount, skippedCount float64) {
	cameras, err := r.API.ListCameras(r.t.Context())
	require.NoError(r.t, err)
	for _, camera := range cameras {
		analyzedCount, skippedCount = analyzedCount+float64(camera.FramesAnalyzed), skippedCount+float64(camera.FramesSkipped)
	}
	return analyzedCount, skippedCount
}

// costCase is a clip with a zone. Typical has people beside the zone, and in it for a third of the time.
type costCase struct {
	name, detector, clip string
	zone                 api.Zone
}

var costCases = []costCase{
	{"empty", "inference", "vacant", campusZone},
	{"typical", "inference", "cbr", campusZone},
	{"typical-one-process", "inference", "cbr", campusZone},
	{"typical-h265", "inference", "h265", campusZone},
	{"typical-5fps", "inference", "5fps-200k", campusZone},
	{"crowded", "inference", "cbr", makeRectangle(0, 0.3, 1, 0.7)},
	{"train", "inference", "before-train", campusZone},
	{"motion-empty", "motion", "vacant", campusZone},
	{"motion-typical", "motion", "cbr", campusZone},
}

func measureCost(t *testing.T, clips *library, measured costCase) {
	frames := clips.readScenes(t, measured.clip)[measured.clip]
	nodes := buildNodes(1)
	if strings.HasSuffix(measured.name, "-one-process") {
		for index, spec := range nodes {
			if spec.Role == cluster.RoleCapture || spec.Role == cluster.RoleDetect {
				nodes[index].Machine = "analysis"
			}
		}
		launcher.ShareProcesses(nodes)
	}
	r := startRig(t, clips, nodes, measured.detector == "inference")
	for index := range cameraCount {
		id := fmt.Sprint("camera-", index)
		r.putCamera(id, measured.detector, r.server.addStream(id, frames, index*len(frames)/cameraCount),
			scene{labels: labels{zone: measured.zone}})
	}
	time.Sleep(time.Until(r.startClips().Add(warmUpDuration)))
	start, before := time.Now(), r.readParts()
	analyzedBefore, skippedBefore := r.countFrames()
	time.Sleep(measureDuration)
	after, cameraSeconds := r.readParts(), time.Since(start).Seconds()*cameraCount
	analyzedCount, skippedCount := r.countFrames()
	analyzedCount, skippedCount = analyzedCount-analyzedBefore, skippedCount-skippedBefore
	assert.Less(t, skippedCount, 0.05*analyzedCount, "a cost counts only while no sample is shed")
	var milliseconds [3]float64
	for part := range milliseconds {
		milliseconds[part] = 1000 * (after[part].cpuTime - before[part].cpuTime).Seconds() / cameraSeconds
	}
	fmt.Printf("%-14s %5.1f cameras/core at %.1f samples/s; ms/camera-second: decoders %.1f, capture %.1f, detect %.1f; "+
		"decoders %.1f MB/camera\n", measured.name, 1000/(milliseconds[0]+milliseconds[1]+milliseconds[2]),
		analyzedCount/cameraSeconds, milliseconds[0], milliseconds[1], milliseconds[2], after[0].megabytes/cameraCount)
}

// measurePlainFFmpeg decodes the file as fast as possible and discards the pictures.
func measurePlainFFmpeg(t *testing.T, path string, frames []media.Frame) (camerasPerCore float64) {
	command := exec.Command("ffmpeg", "-nostdin", "-v", "error", "-threads", "1", "-i", path, "-f", "null", "-")
	require.NoError(t, command.Run())
	return getDuration(frames) / (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds()
}

// measurePlainRuntime runs the unchanged model back to back on every sample, without any other work.
func measurePlainRuntime(t *testing.T, clips *library) (camerasPerCore float64) {
	const runCount = 50
	runner, err := onnx.OpenModel(filepath.Join(clips.footage, "yolox_nano.onnx"), mediatest.GetONNXRuntime(t), false)
	require.NoError(t, err)
	signature, _ := runner.FetchSignature(t.Context())
	size := image.Pt(signature.Input.Shape[3], signature.Input.Shape[2])
	pixels := mediatest.RunFFmpeg(t, "-i", clips.getPath("campus"), "-frames:v", strconv.Itoa(runCount), "-vf",
		fmt.Sprintf("scale=%d:-2,pad=%[1]d:%d", size.X, size.Y), "-pix_fmt", "gbrp", "-f", "rawvideo", "-")
	start := time.Now()
	for picture := range slices.Chunk(pixels, 3*size.X*size.Y) {
		_, err := runner.Run(t.Context(), &inference.Input{Tensor: signature.Input, Pixels: picture, PixelMaximum: 255}, nil)
		require.NoError(t, err)
	}
	return runCount / time.Since(start).Seconds() / cluster.MaxSamplingFPS
}

// TestCost counts all the CPU time of the capture and detect nodes and their children, RTSP included.
func TestCost(t *testing.T) {
	clips := newLibrary(t)
	for _, measured := range costCases {
		t.Run(measured.name, func(t *testing.T) { measureCost(t, clips, measured) })
	}
	t.Run("plain", func(t *testing.T) {
		for name, frames := range clips.readScenes(t, "cbr", "h265", "5fps-200k") {
			fmt.Printf("plain ffmpeg, %s: %.1f cameras/core\n", name, measurePlainFFmpeg(t, clips.getPath(name), frames))
		}
		fmt.Printf("plain ONNX Runtime: %.1f cameras/core\n", measurePlainRuntime(t, clips))
	})
}
