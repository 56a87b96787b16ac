package cli_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

// listenWithoutReplying returns the URL of a camera that never answers.
func listenWithoutReplying(t testing.TB) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return "rtsp://" + listener.Addr().String()
}

func TestImportIsRepeatableAndRoundTrips(t *testing.T) {
	t.Parallel()
	_, admin := clitest.StartCluster(t, launcher.Options{})
	cameraURL := listenWithoutReplying(t)
	writeList := func(content string) { admin.WriteFile("list.csv", strings.ReplaceAll(content, "CAMERA", cameraURL)) }
	const valid = "Line 1 cameras\r\n\r\nID;Name;Main URL;Username;Password;Bitrate " +
		"(Mbps);Priority\r\na;=1+1;CAMERA/a?password=hunter2;root;hunter2;2,5;High\r\nb;Entrée;CAMERA/b;;;;\r\n"

	writeList(valid +
		"c;;CAMERA/c;;;;urgent\r\nd;;rtps://root:hunter2@camera/d;;;fast;\r\ne;;rtps://root:hunter2@camera/e\r\nf;;CAMERA/f;;;90000\r\n")
	failure := admin.RunFailing("camera", "import", "list.csv")
	require.Regexp(t,
		`(?s)row 6, column G \(priority\) is "urgent".*row 7, column F \(bitrate_mbps\) is "fast".*row 8, column C \(main_url\).*row 9: `, failure)
	require.NotContains(t, failure, "hunter2")
	require.Empty(t, clitest.RunJSON[[]api.Camera](admin, "camera", "list"))

	writeList(valid)
	require.Contains(t, admin.Run("camera", "import", "list.csv", "--dry-run"), "would give 2 created")
	require.Equal(t, "2 created, 0 updated, 0 unchanged.\n", admin.Run("camera", "import", "list.csv"))
	admin.Run("camera", "set", "a", "--zones", "[[[0,0],[1,0],[1,0.5]]]")
	require.Equal(t, "0 created, 0 updated, 2 unchanged.\n", admin.Run("camera", "import", "list.csv"))

	admin.Run("camera", "export", "exported.csv")
	require.Contains(t, admin.ReadFile("exported.csv"), "a,'=1+1,")
	require.NotContains(t, admin.ReadFile("exported.csv")+admin.Run("camera", "export", "--json"), "hunter2")
	require.Equal(t, "0 created, 0 updated, 2 unchanged.\n", admin.Run("camera", "import", "exported.csv"))

	writeList(valid + "c;;CAMERA/c\r\nd;;missing\r\n")
	require.Contains(t, admin.RunFailing("camera", "import", "list.csv", "--partial"), "row 7, column C")
	require.Len(t, clitest.RunJSON[[]api.Camera](admin, "camera", "list"), 3)

	writeList("id,main_url,site\nE1,CAMERA/e,Central\ne1,CAMERA/f\nA,CAMERA/g\nh,CAMERA/e/\ni,CAMERA/b\nj,CAMERA/j,central\n")
	require.Regexp(t, `(?s)row 3, .*same ID.*row 4, .*"a" is in use.*row 5, .*same URL as camera "E1".*`+
		`row 6, .*same URL as camera "b".*row 7, .*"Central" is in use`, admin.RunFailing("camera", "import", "list.csv"))
	writeList("id,main_url\ni,CAMERA/b\n")
	admin.Run("camera", "import", "list.csv", "--allow-shared-urls")
	require.Contains(t, admin.Run("camera", "import", "list.csv"), "1 unchanged")
}

func BenchmarkImport6000Cameras(b *testing.B) {
	nodes := launcher.NodeCounts{Control: 3, Capture: 4, Record: 4, Detect: 2, Gateway: 1}.BuildSpecs()
	for index := range nodes {
		nodes[index].Args = []string{"--network-mbps=1000000", "--disk-bandwidth=100GB", "--detect-fps=100000"}
	}
	list, cameraURL := []byte("id,name,site,main_url,sub_url,username,password,detector\n"), listenWithoutReplying(b)
	for index := range 6000 {
		list = fmt.Appendf(list, "cam-%d,Platform %[1]d,Station %d,%s/%[1]d/main,%[3]s/%[1]d/sub,root,secret,synthetic\n",
			index, index/40, cameraURL)
	}
	b.StopTimer()
	b.ResetTimer()
	for range b.N {
		started, admin := clitest.StartCluster(b, launcher.Options{Nodes: nodes})
		b.StartTimer()
		output := admin.WithInput(string(list)).Run("camera", "import", "-")
		b.StopTimer()
		require.Contains(b, output, "6000 created")
		require.Len(b, clitest.RunJSON[[]api.Camera](admin, "camera", "list"), 6000)
		for _, node := range started.Nodes {
			node.Kill()
		}
	}
}

func TestImportOfRemovedCameraKeepsFieldsWithoutColumn(t *testing.T) {
	t.Parallel()
	_, admin := clitest.StartCluster(t, launcher.Options{})
	cameraURL := listenWithoutReplying(t)
	admin.Run("camera", "add", "a", "--main-url", cameraURL+"/a", "--sub-url", cameraURL+"/sub", "--site", "Central",
		"--priority", "high", "--zones", "[[[0,0],[1,0],[1,0.5]]]")
	admin.Run("camera", "add", "b", "--main-url", cameraURL+"/b")
	expected := clitest.RunJSON[[]api.Camera](admin, "camera", "list")[0].CameraSpec
	admin.Run("camera", "remove", "a")
	admin.Run("camera", "remove", "b")

	require.Contains(t, admin.WithInput("id,name\na,Platform\n").RunFailing("camera", "import", "-"), "main_url")
	admin.WithInput(fmt.Sprintf("id,main_url\na,%s/a\nc,%[1]s/b\n", cameraURL)).Run("camera", "import", "-")
	cameras := clitest.RunJSON[[]api.Camera](admin, "camera", "list")
	require.Len(t, cameras, 2)
	require.Equal(t, expected, cameras[0].CameraSpec)
}

func TestImportComparesURLsWithoutTheirPasswordParameters(t *testing.T) {
	t.Parallel()
	_, admin := clitest.StartCluster(t, launcher.Options{})
	cameraURL := listenWithoutReplying(t)
	for index, format := range []string{
		"/user=admin&password=abc&channel=%d", "/%d?PWD=abc", "/user=admin_password=abc_channel=%d", "/stream?token=%d",
	} {
		importCamera := func(id string, channel int) error {
			row := fmt.Sprintf("id,main_url\n%s%d,%s"+format, id, index, cameraURL, channel)
			_, _, err := admin.WithInput(row).Try("camera", "import", "-")
			return err
		}
		require.NoError(t, importCamera("first", 1), format)
		require.NoError(t, importCamera("first", 1), format)
		require.NoError(t, importCamera("second", 2), format)
		if isChannelShown := index < 2; isChannelShown {
			require.Error(t, importCamera("copy", 1), format)
		}
	}
}

func TestImportThatMeetsConcurrentChangeAppliesNoRow(t *testing.T) {
	t.Parallel()
	started, admin := clitest.StartCluster(t, launcher.Options{})
	cameraURL := listenWithoutReplying(t)
	admin.WithInput(fmt.Sprintf("id,main_url\na,%s/a\nb,%[1]s/b\n", cameraURL)).Run("camera", "import", "-")
	target, err := url.Parse(started.APIURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && !request.URL.Query().Has("dry_run") {
			_, _, err := admin.Try("camera", "set", "b", "--name", "Concurrent")
			assert.NoError(t, err)
		}
		proxy.ServeHTTP(writer, request)
	}))
	defer server.Close()
	importer := admin.WithEnvironment("FAIRCAM_URL=" + server.URL).WithInput("id,name\na,Imported\nb,Imported\n")
	require.Regexp(t, "(?s)row 3.*add --partial", importer.RunFailing("camera", "import", "-"))
	cameras := clitest.RunJSON[[]api.Camera](admin, "camera", "list")
	require.Equal(t, "Concurrent", cameras[1].Name)
	require.Empty(t, cameras[0].Name)
}

func TestImportPasswordAppliesOnlyToNewCameras(t *testing.T) {
	t.Parallel()
	_, admin := clitest.StartCluster(t, launcher.Options{})
	device, err := simulator.Start(simulator.Options{Cameras: []simulator.CameraConfig{{ID: "gate"}}})
	require.NoError(t, err)
	t.Cleanup(device.Close)
	prefix := "rtsp://" + device.GetAddress()
	rows := "id,main_url,username,detector\nold," + prefix + "/old,root,none\n"
	admin.WriteFile("list.csv", rows)
	admin.WithInput("first\n").Run("camera", "import", "list.csv", "--password-stdin")
	admin.WriteFile("list.csv", rows+"new,"+prefix+"/new,root,none\n")
	require.Contains(t, admin.WithInput("second\n").Run("camera", "import", "list.csv", "--password-stdin"), "1 created, 0 updated")
	admin.WriteFile("passwords.csv", "id,password\nold,first\nnew,second\n")
	require.Contains(t, admin.Run("camera", "import", "passwords.csv"), "2 unchanged")
}
