package deploy_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/deploy"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestPackageRecordsAndAlertsOutsideTheCheckout(t *testing.T) {
	t.Parallel()
	shell := clitest.NewShell(t)
	runProgram(t, "dpkg-deb", "--version")
	runProgram(t, "make", "-C", "..", "-f", "dist.mk", "dist", "VERSION=1.2.3", "DIST_DIRECTORY="+shell.Directory,
		"EXECUTABLE="+shell.Executable)
	debianPackage, tarball := shell.GetPath("faircam_1.2.3_"+runtime.GOARCH+".deb"), "faircam-1.2.3-linux-"+runtime.GOARCH
	require.Equal(t, "1.2.3\n", runProgram(t, "dpkg-deb", "--field", debianPackage, "Version"))
	runProgram(t, "dpkg-deb", "--extract", debianPackage, shell.GetPath("root"))
	runProgram(t, "tar", "-C", shell.Directory, "-xf", shell.GetPath(tarball+".tar.gz"))
	require.Equal(t, deploy.SystemdUnit, shell.ReadFile("root/usr/lib/systemd/system/faircam@.service"))
	require.FileExists(t, shell.GetPath("root/usr/share/faircam/scenarios/steady.yaml"))

	shell.Executable = shell.GetPath("root/usr/bin/faircam")
	runProgram(t, "cmp", shell.Executable, shell.GetPath(tarball+"/faircam"))
	admin, _, _ := shell.StartUp()
	admin.RequireRecordingAndAlerts()
}
