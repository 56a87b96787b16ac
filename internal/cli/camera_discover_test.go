package cli_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestCamerasAreRecordedFromAnAddressAndAPassword(t *testing.T) {
	t.Parallel()
	configs := simulator.NewDemoCameras(3)
	for index := range configs {
		configs[index].Behavior = simulator.Behavior{Username: "root", Password: "hunter2"}
		configs[index].Main.BitrateMbps, configs[index].Sub.BitrateMbps = 0.3, 0.1
	}
	device, err := simulator.Start(simulator.Options{ONVIFAddress: "127.0.0.1:0", Cameras: configs})
	require.NoError(t, err)
	t.Cleanup(device.Close)
	_, admin := clitest.StartCluster(t, launcher.Options{})
	address, withPassword := device.GetONVIFAddress(), admin.WithInput("hunter2\n")

	add := []string{"camera", "add", "first", "--onvif", address, "--username", "root", "--password-stdin", "--detector", "none"}
	require.Contains(t, withPassword.RunFailing(append(add, "--sensor", "4")...), "use 1 to 3")
	_, notes, err := withPassword.Try(add...)
	require.NoError(t, err, notes)
	require.Contains(t, notes, "first of the device's 3 sensors")
	admin.Run("camera", "set", "first", "--sensor", "2")
	require.Equal(t, device.ListCameras()[1].SubURL, clitest.RunJSON[api.Camera](admin, "camera", "show", "first").SubURL)

	require.Contains(t, withPassword.RunFailing("camera", "discover", "--username", "root", "--password-stdin"), "name the targets")
	list := withPassword.Run("camera", "discover", address, "--username", "root", "--password-stdin", "--site", "Central")
	require.Equal(t, 3, strings.Count(list, "\n"), list)
	admin.WriteFile("list.csv", list)
	require.Contains(t, admin.WithInput("mistyped\n").RunFailing("camera", "import", "list.csv", "--password-stdin"), "refuses the login")
	require.EqualValues(t, 1, device.GetStatus().AuthenticationFailures)
	require.Contains(t, withPassword.Run("camera", "import", "list.csv", "--password-stdin"), "2 created")

	admin.WriteFile("short.csv", "id,onvif_url,username,password\nshort,"+address+",root,hunter2\n")
	_, notes, err = admin.Try("camera", "import", "short.csv", "--dry-run", "--allow-shared-urls")
	require.NoError(t, err, notes)
	require.Regexp(t, "Warning: row 2.*first of the device's 3 sensors", notes)

	var cameras []api.Camera
	clitest.WaitUntil(t, "every camera is recorded", func() bool {
		cameras = clitest.RunJSON[[]api.Camera](admin, "camera", "list")
		return !slices.ContainsFunc(cameras, func(camera api.Camera) bool { return camera.State != "recording" })
	})
	require.Equal(t, []string{device.ListCameras()[2].MainURL, "none"}, []string{cameras[1].MainURL, cameras[1].Detector})

	device.Close()
	admin.Run("camera", "export", "exported.csv")
	for _, file := range []string{"list.csv", "exported.csv"} {
		require.Contains(t, admin.Run("camera", "import", file), "0 created, 0 updated")
	}
}

func TestImportProbesItsRowsAndTriesAWrongPasswordOnce(t *testing.T) {
	t.Parallel()
	config := simulator.CameraConfig{ID: "gate", Behavior: simulator.Behavior{Username: "root", Password: "hunter2"}}
	device, err := simulator.Start(simulator.Options{Cameras: []simulator.CameraConfig{config}})
	require.NoError(t, err)
	t.Cleanup(device.Close)
	_, admin := clitest.StartCluster(t, launcher.Options{})
	admin.WriteFile("list.csv", strings.ReplaceAll("id,main_url,username,password\na,HOST/gate/main,root,hunter2\n"+
		"b,HOST/wrong/main,root,hunter2\nc,HOST/gate/main?c,root,mistyped\nd,HOST/gate/main?d,root,mistyped\n", "HOST", "rtsp://"+device.GetAddress()))
	output, notes, err := admin.Try("camera", "import", "list.csv", "--dry-run", "--probe")
	require.Error(t, err)
	require.Contains(t, output, "would give 1 created")
	require.Regexp(t, `(?s)row 3, column B.*404.*row 4, column B.*401.*row 5.*login of row 4`, notes)
	require.EqualValues(t, 1, device.GetStatus().AuthenticationFailures)
}

func TestDiscoverWritesNoRowForAHostThatAsksForBasic(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("WWW-Authenticate", "Basic realm=device")
		http.Error(writer, "<Envelope/>", http.StatusUnauthorized)
	}))
	t.Cleanup(server.Close)
	_, admin := clitest.StartCluster(t, launcher.Options{})
	list, notes, err := admin.WithInput("hunter2\n").Try("camera", "discover", server.URL, "--username", "root", "--password-stdin")
	require.NoError(t, err, notes)
	require.Contains(t, notes, "plain text")
	require.NotContains(t, list, server.URL)
}

func TestSensorsAreIdentifiedByTheirURLs(t *testing.T) {
	t.Parallel()
	device, err := simulator.Start(simulator.Options{ONVIFAddress: "127.0.0.1:0", Cameras: simulator.NewDemoCameras(3)})
	require.NoError(t, err)
	t.Cleanup(device.Close)
	_, admin := clitest.StartCluster(t, launcher.Options{})
	address, sensors := device.GetONVIFAddress(), device.ListCameras()
	prefix := strings.NewReplacer(".", "-", ":", "-").Replace(address)

	// The third sensor was admitted as the second, before the device gained a channel.
	admin.WriteFile("old.csv", "id,main_url,onvif_url,onvif_sensor,detector\n"+
		prefix+".1,"+sensors[0].MainURL+","+address+",1,none\n"+prefix+".2,"+sensors[2].MainURL+","+address+",2,none\n")
	admin.Run("camera", "import", "old.csv")
	admin.WriteFile("copy.csv", "id,onvif_url,onvif_sensor,detector\ncopy,"+address+",3,none\n")
	require.Contains(t, admin.RunFailing("camera", "import", "copy.csv"), "has the same URL as camera")

	admin.WriteFile("new.csv", admin.Run("camera", "discover", address))
	require.Contains(t, admin.Run("camera", "import", "new.csv"), "1 created, 0 updated")
	require.Equal(t, sensors[1].MainURL, clitest.RunJSON[api.Camera](admin, "camera", "show", prefix+".3").MainURL)
}
