package install_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestOneCommandRecoversALostQuorumAndFormerMembersRejoin(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	first := clitest.RunJSON[installation](m.Shell, m.buildArguments(1, "init", "--roles", "gateway,record,detect")...)
	m.Run(m.buildArguments(2, "join", first.JoinToken, "--roles", "control,capture")...)
	m.Run(m.buildArguments(3, "join", first.JoinToken, "--roles", "control")...)
	m.Run(m.buildArguments(4, "join", first.JoinToken, "--roles", "capture,record")...)
	admin := m.WithGateway(first.APIURL, first.AdminToken)
	waitForAliveCount(t, admin, 9)
	admin.AddCameras("Harbor")
	admin.WaitForVideo(time.Second)
	require.Contains(t, m.RunFailing("recover-quorum", "--directory", "m1"), "have a quorum")

	m.killMachine("m2")
	m.killMachine("m3")
	clitest.WaitUntil(t, "the quorum is recovered", func() bool {
		_, _, err := m.Try("recover-quorum", "--directory", "m1")
		return err == nil
	})
	waitForAliveCount(t, admin, 6)
	clitest.WaitUntil(t, "the remaining capture node records every camera", func() bool {
		return !slices.ContainsFunc(clitest.RunJSON[[]api.Camera](admin, "camera", "list"), func(camera api.Camera) bool {
			return camera.Owner != "m4-capture" || camera.State != "recording"
		})
	})
	m.Run("start", "--directory", "m2")
	m.Run("start", "--directory", "m3")
	waitForAliveCount(t, admin, 9)
	require.Equal(t, "m1-control", clitest.RunJSON[api.Status](admin, "status").ControlLeader)
}
