package install_test

import (
	"archive/zip"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestRepeatedJoinKeepsItsHostsAndTakesANewAddress(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	first := clitest.RunJSON[installation](m.Shell, m.buildArguments(1, "init", "--roles", "record")...)
	join := m.buildArguments(2, "join", first.JoinToken, "--roles", "gateway", "--no-start")
	strict := exec.Command("sh", append([]string{"-c", `umask 077; exec "$0" "$@" --api-host soc.example`, m.Executable},
		join...)...)
	strict.Dir = m.Directory
	output, err := strict.CombinedOutput()
	require.NoError(t, err, "%s", output)
	info, err := os.Stat(m.GetPath("m2"))
	require.NoError(t, err)
	require.EqualValues(t, 0o755, info.Mode().Perm())
	m.RequirePrivateFile("m2/gateway.credentials.json")

	m.Run(append(join, "--replace", "--address", m.subnet+".9")...)
	require.Contains(t, m.ReadFile("m2/gateway.yaml"), "advertise: "+m.subnet+".9:")
	require.NotContains(t, m.ReadFile("m2/gateway.yaml"), m.subnet+".2:")
	credentials, err := pki.LoadCredentials(m.GetPath("m2/gateway.credentials.json"))
	require.NoError(t, err)
	certificate, err := credentials.Node.Parse()
	require.NoError(t, err)
	require.NoError(t, certificate.Leaf.VerifyHostname("soc.example"))
}

func TestSupportBundleShowsAnUnrecordedCameraAndNoSecret(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	first := clitest.RunJSON[installation](m.Shell, m.buildArguments(1, "init", "--roles", "record,capture,gateway")...)
	m.Run(m.buildArguments(2, "join", first.JoinToken, "--roles", "record")...)
	admin := m.WithGateway(first.APIURL, first.AdminToken)
	admin.Run("camera", "add", "dark", "--main-url", "rtsp://127.0.0.1:1/hunter2?a=b&key=hunter2", "--username", "hunter2",
		"--password", "hunter2")
	admin.Run("output", "add", "dispatch", "http://127.0.0.1:1/hooks/hunter2")
	clitest.WaitUntil(t, "the status names the camera", func() bool {
		return strings.Contains(admin.Run("status"), "1 of 1 cameras are not recorded")
	})
	status := clitest.RunJSON[api.Status](admin, "status")
	require.False(t, status.Healthy)
	require.NotEmpty(t, status.Nodes[0].Version)

	require.Contains(t, admin.Run("support-bundle", "--directory", "m1"), " 0 entries could not be read")
	archive, err := zip.OpenReader(m.GetPath("faircam-support.zip"))
	require.NoError(t, err)
	defer archive.Close()
	var all strings.Builder
	for _, file := range archive.File {
		content, err := fs.ReadFile(archive, file.Name)
		require.NoError(t, err)
		all.Write(content)
	}
	for _, expected := range []string{
		"cameras_not_recording", "faircam_build_info", "role: record", "serving the API", "rtsp://127.0.0.1:1",
	} {
		require.True(t, strings.Contains(all.String(), expected), expected)
	}
	for _, secret := range []string{"hunter2", first.AdminToken, "PRIVATE KEY"} {
		require.False(t, strings.Contains(all.String(), secret), secret)
	}
}
