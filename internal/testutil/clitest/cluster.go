package clitest

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/launchertest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// FirstCamera is the ID of the first simulated camera.
const FirstCamera = "cam-001"

// StartCluster starts a cluster and returns an admin's shell that knows all its gateways.
func StartCluster(t testing.TB, options launcher.Options) (*launcher.Cluster, Shell) {
	started := launchertest.StartCluster(t, options)
	var urls []string
	for _, gateway := range started.ListNodes(cluster.RoleGateway) {
		urls = append(urls, gateway.APIURL)
	}
	return started, NewShell(t).WithGateway(strings.Join(urls, ","), started.AdminToken)
}

// AddCameras admits one simulated camera for each site. Each shows an intrusion every few seconds.
func (s Shell) AddCameras(sites ...string) []simulator.CameraInfo {
	configs := simulator.NewDemoCameras(len(sites))
	for index := range configs {
		configs[index].Behavior.BufferDuration = waitTimeout // so that a stall of the test process discards no frame
	}
	cameras, err := simulator.Start(simulator.Options{Seed: 1, ListenAddress: "127.0.0.1:0", Cameras: configs})
	require.NoError(s.t, err)
	s.t.Cleanup(cameras.Close)
	for index, camera := range cameras.ListCameras() {
		s.Run("camera", "add", camera.ID, "--main-url", camera.MainURL, "--sub-url", camera.SubURL, "--detector", "synthetic",
			"--site", sites[index])
	}
	return cameras.ListCameras()
}

// WaitForVideo waits until FirstCamera has acknowledged video from duration after now.
func (s Shell) WaitForVideo(duration time.Duration) {
	s.t.Helper()
	end := time.Now().Add(duration)
	WaitUntil(s.t, "video is acknowledged", func() bool {
		acknowledged := RunJSON[api.Camera](s, "camera", "show", FirstCamera).AcknowledgedUntil
		return acknowledged != nil && acknowledged.After(end)
	})
}

// RequireRecordingAndAlerts requires that FirstCamera raises an alert, and that its export verifies and plays.
func (s Shell) RequireRecordingAndAlerts() {
	s.t.Helper()
	WaitUntil(s.t, "an alert is raised", func() bool {
		return len(RunJSON[[]api.Alert](s, "alerts", "--camera", FirstCamera)) > 0
	})
	s.WaitForVideo(time.Second)
	s.Run("export", FirstCamera, "--start", "5s", "--output", "check.mp4", "--force")
	require.Contains(s.t, s.Run("verify", "check.mp4"), "Verified")
	frames, _ := mediatest.DecodeFile(s.t, s.GetPath("check.mp4"))
	require.GreaterOrEqual(s.t, len(frames), 10)
}

// Description holds the documented fields of cluster.json.
type Description struct {
	APIURL     string `json:"api_url"`
	AdminToken string `json:"admin_token"`
	Nodes      []struct {
		Name, Role string
		PID        int
		DataDir    string `json:"data_dir"`
		Command    []string
	}
}

// StartUp runs `faircam up --simulate 1` in the directory "data" until stop is called. layout replaces the
// default numbers of capture, record and detect nodes.
func (s Shell) StartUp(layout ...string) (admin Shell, description Description, stop func()) {
	if len(layout) == 0 {
		layout = []string{"--capture", "1", "--record", "3", "--detect", "1"}
	}
	_ = os.Remove(s.GetPath("data/cluster.json")) // from an earlier run, if any
	stop = s.Start("up.log", append([]string{
		"up", "--data-dir", "data", "--listen", "127.0.0.1:0", "--simulate", "1", "--disk-quota", "1GB", "--control", "1",
	}, layout...)...)
	WaitUntil(s.t, "cluster.json is written", func() bool {
		content, _ := os.ReadFile(s.GetPath("data/cluster.json"))
		return json.Unmarshal(content, &description) == nil
	})
	return s.WithGateway(description.APIURL, description.AdminToken), description, stop
}
