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
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector/inference"
	"github.com/faircam/faircam/internal/detector/inference/onnx"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// The cameras start at evenly spaced times of their clip, so that together they show all of it.
const (
	cameraCount     = 16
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
	return [3]usage{
		readUsage(listChildren(capture)...), readUsage(capture), readUsage(append(listChildren(detect), detect)...),
	}
}

func (r *rig) countAnalyzedFrames() (count uint64) {
	cameras, err := r.API.ListCameras(r.t.Context())
	require.NoError(r.t, err)
	for _, camera := range cameras {
		count += camera.FramesAnalyzed
	}
	return count
}

func measureCost(t *testing.T, clips *library, detector, name string, frames []media.Frame) string {
	r := startRig(t, clips, detector == "inference")
	for index := range cameraCount {
		firstIndex := index * len(frames) / cameraCount
		for !frames[firstIndex].Keyframe {
			firstIndex--
		}
		id := fmt.Sprint("camera-", index)
		r.putCamera(id, detector, r.server.addStream(id, frames, firstIndex), getScene(name))
	}
	time.Sleep(time.Until(r.startClips().Add(warmUpDuration)))
	start, before, framesBefore := time.Now(), r.readParts(), r.countAnalyzedFrames()
	time.Sleep(measureDuration)
	after, cameraSeconds := r.readParts(), time.Since(start).Seconds()*cameraCount
	fps := float64(r.countAnalyzedFrames()-framesBefore) / cameraSeconds
	require.Greater(t, fps, 0.95*cluster.MaxSamplingFPS, "a cost counts only at the full sampling rate")
	var cores [3]float64
	for part := range cores {
		cores[part] = (after[part].cpuTime - before[part].cpuTime).Seconds() / cameraSeconds
	}
	return fmt.Sprintf(
		"%-9s %-12s %5.1f cameras/core; cores/camera: decoders %.4f, capture %.4f, detect %.4f; decoders %.1f MB/camera",
		detector, name, 1/(cores[0]+cores[1]+cores[2]), cores[0], cores[1], cores[2], after[0].megabytes/cameraCount)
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
	frames := clips.readScenes(t, "campus-25fps", "campus-5fps", "empty", "empty-5fps", "hazard-25fps")
	var mutex sync.Mutex
	var lines []string
	t.Run("clusters", func(t *testing.T) {
		for _, detector := range detectors {
			for name := range frames {
				if detector == "motion" && !strings.HasPrefix(name, "campus") {
					continue
				}
				t.Run(detector+"-"+name, func(t *testing.T) {
					t.Parallel()
					line := measureCost(t, clips, detector, name, frames[name])
					mutex.Lock()
					defer mutex.Unlock()
					lines = append(lines, line)
				})
			}
		}
	})
	slices.Sort(lines)
	for _, name := range []string{"campus-25fps", "campus-5fps"} {
		lines = append(lines, fmt.Sprintf("plain ffmpeg %s: %.1f cameras/core", name,
			measurePlainFFmpeg(t, clips.getPath(name), frames[name])))
	}
	fmt.Printf("%s\nplain ONNX Runtime: %.1f cameras/core\n", strings.Join(lines, "\n"), measurePlainRuntime(t, clips))
}
