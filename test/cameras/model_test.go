package cameras

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cli/up"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/launchertest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
	"github.com/faircam/faircam/internal/testutil/onnxtest"
)

func TestModelReachesEveryDetectNodeAndBecomesTheDefault(t *testing.T) {
	nodes := launcher.NodeCounts{Control: 1, Capture: 1, Record: 2, Detect: 2, Gateway: 1}.BuildSpecs()
	up.ModelFlags{OnnxruntimeLibrary: mediatest.GetONNXRuntime(t)}.AddToNodes(nodes)
	running, ctx := launchertest.StartCluster(t, launcher.Options{Nodes: nodes}), t.Context()
	client := running.API
	runCommand := func(arguments ...string) (string, error) {
		command := exec.Command(launchertest.GetExecutable(t), arguments...)
		command.Env = append(os.Environ(), "FAIRCAM_URL="+client.GetURL(), "FAIRCAM_TOKEN="+running.AdminToken)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	requireCommand := func(arguments ...string) string {
		output, err := runCommand(arguments...)
		require.NoError(t, err, output)
		return output
	}
	// The model takes a blue square for a person.
	url := mediatest.ServeWithMediaMTX(t, mediatest.EncodeClip(t, "testsrc2=size=320x180:duration=8,lutyuv=y=val/3:u=128:v=128,"+
		"drawbox=96:48:96:96:blue:fill:enable='gt(mod(t,4),2.5)'", mediatest.H264))
	putCamera := func(id string) string {
		camera, err := client.PutCamera(ctx, id, api.CameraSpec{MainURL: url, SubURL: url, BitrateMbps: 0.5})
		require.NoError(t, err)
		return camera.Detector
	}
	require.Equal(t, "motion", putCamera("earlier"))
	require.Eventually(t, func() bool {
		status, err := client.GetStatus(ctx)
		return err == nil && slices.ContainsFunc(status.Problems, func(problem api.Health) bool {
			return problem.Kind == "motion_detector" && problem.Notice
		})
	}, time.Minute, 100*time.Millisecond)

	const documentationField = 6 // It makes the file span several chunks.
	model := protowire.AppendBytes(protowire.AppendTag(onnxtest.BuildModel(), documentationField, protowire.BytesType), make([]byte, 200<<10))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(model) }))
	defer server.Close()
	require.Contains(t, requireCommand("model", "set", server.URL+"/blue.onnx?token=secret", "--format", "yolox"), "blue.onnx: 2")
	require.Equal(t, []string{"motion", "inference"}, []string{putCamera("earlier"), putCamera("later")})

	path := filepath.Join(t.TempDir(), "notes.txt")
	require.NoError(t, os.WriteFile(path, []byte("no model"), 0o600))
	output, err := runCommand("model", "set", path)
	require.Error(t, err)
	require.Contains(t, output, "use an ONNX model")

	output, err = runCommand("model", "set", server.URL+"/blue.onnx", "--format", "yolox", "--labels", "bag,train,person")
	require.Error(t, err)
	require.Contains(t, output, "--labels has 3 names, and the model has 2 classes")

	// Only a node without any data remains.
	detectNodes := running.ListNodes(cluster.RoleDetect)
	for _, node := range detectNodes {
		node.Kill()
	}
	require.NoError(t, os.RemoveAll(detectNodes[0].DataDir))
	restartedAt := time.Now()
	require.NoError(t, detectNodes[0].Start())
	require.Eventually(t, func() bool {
		alerts, err := client.ListAlerts(ctx, "later", restartedAt, time.Now())
		return err == nil && len(alerts) > 0 && alerts[0].Object == "person"
	}, time.Minute, 100*time.Millisecond)
	require.Eventually(t, func() bool {
		output, _ := runCommand("model", "show")
		return regexp.MustCompile("(?m)^" + detectNodes[0].Name + " +loaded").MatchString(output)
	}, time.Minute, 100*time.Millisecond)

	require.Eventually(t, func() bool { // The node publishes its classes after it has loaded the model.
		_, _ = runCommand("camera", "set", "later", "--classes=1")
		output, _ := runCommand("camera", "set", "later", "--classes=500")
		return strings.Contains(output, "the model has no class 500: use the indexes 0 to 1")
	}, time.Minute, 100*time.Millisecond)
	requireCommand("camera", "set", "earlier", "--detector=inference")
	requireCommand("camera", "set", "later", "--rotation=180", "--ignore-regions=[[[0,0],[1,0],[1,0.1]]]", "--dwell-ms=400",
		"--min-confidence=0.6", "--classes=1", "--detector=none")
	camera, err := client.GetCamera(ctx, "later")
	require.NoError(t, err)
	require.Equal(t, &api.DetectionOptions{
		Rotation: 180, IgnoreRegions: []api.Zone{{{0, 0}, {1, 0}, {1, 0.1}}}, DwellMillis: 400, MinConfidence: 0.6, Classes: []int{1},
	}, camera.Detection)
	output, _ = runCommand("camera", "set", "later", "--rotation=45")
	require.Contains(t, output, "use 0, 90, 180 or 270")

	requireCommand("model", "remove")
	require.Equal(t, "motion", putCamera("last"))
	require.Eventually(t, func() bool {
		status, err := client.GetStatus(ctx)
		return err == nil && slices.ContainsFunc(status.Problems, func(problem api.Health) bool {
			return problem.Kind == "detector_failed" && strings.Contains(problem.Message, "earlier: no model is configured")
		})
	}, time.Minute, 100*time.Millisecond)
}

func TestCamerasWithoutAModelNeedNoDetectNode(t *testing.T) {
	nodes := launcher.NodeCounts{Control: 1, Capture: 1, Record: 2, Gateway: 1}.BuildSpecs()
	client := launchertest.StartCluster(t, launcher.Options{Nodes: nodes}).API
	url := mediatest.ServeWithMediaMTX(t, mediatest.EncodeClip(t, "testsrc2=size=320x180:duration=2", mediatest.H264))
	for _, detector := range []string{"motion", "none", "inference"} {
		_, err := client.PutCamera(t.Context(), detector, api.CameraSpec{MainURL: url, SubURL: url, BitrateMbps: 0.5, Detector: detector})
		require.Equal(t, detector == "inference", err != nil, "%s: %v", detector, err)
	}
	getDecodingLimit := func() float64 {
		status, err := client.GetStatus(t.Context())
		require.NoError(t, err)
		return status.Resources[slices.IndexFunc(status.Resources, func(resource api.Resource) bool { return resource.Name == "decode_cpu" })].Limit
	}
	// Keyframes of this size cost far less than the full decoding that admission has assumed.
	const unmeasuredLimitPerCore = 25
	require.Eventually(t, func() bool { return getDecodingLimit() > 1.5*unmeasuredLimitPerCore*float64(runtime.GOMAXPROCS(0)) },
		time.Minute, 100*time.Millisecond)
	camera, err := client.GetCamera(t.Context(), "none")
	require.NoError(t, err)
	require.Positive(t, camera.FramesAnalyzed)
}
