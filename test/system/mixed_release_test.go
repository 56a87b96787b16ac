package system

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clitest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func restartNode(t *testing.T, node *launcher.Node) {
	node.Kill()
	require.NoError(t, node.Start())
	require.NoError(t, node.WaitUntilReady(t.Context()))
}

func TestReleasedGatewayIsNamedAndKeepsLaterWritersFromRaisingTheFormat(t *testing.T) {
	t.Parallel()
	executable := buildRelease(t, releaseCommits[0])
	started, admin := clitest.StartCluster(t, launcher.Options{
		Nodes: launcher.NodeCounts{Control: 1, Capture: 1, Record: 3, Detect: 1, Gateway: 2}.BuildSpecs(),
	})
	getStatus := func() api.Status { return clitest.RunJSON[api.Status](admin, "status") }
	clitest.WaitUntil(t, "the formats are raised", func() bool {
		return slices.ContainsFunc(getStatus().Nodes, func(node api.Node) bool { return node.EventMember })
	})
	released := started.GetNode("gateway-1")
	released.Command = slices.DeleteFunc(released.Command, func(argument string) bool {
		return strings.HasPrefix(argument, "--rtsp-listen")
	})
	released.Command[0] = executable
	restartNode(t, released)
	clitest.WaitUntil(t, "the released gateway is named", func() bool {
		return slices.ContainsFunc(getStatus().Problems, func(problem api.Health) bool {
			return problem.Kind == "node_outdated" && problem.Node == released.Name
		})
	})

	// As in a rolling upgrade that ends with the gateways, every writer starts after the released gateway.
	restartNode(t, started.ListNodes(cluster.RoleCapture)[0])
	admin.AddCameras("Harbor")
	admin.WaitForVideo(3 * time.Second)
	video := readBody(t,
		released.APIURL+api.BasePath+"/cameras/"+clitest.FirstCamera+"/video.mp4?start=2020-01-01T00:00:00Z&end="+
			time.Now().Add(-time.Second).UTC().Format(time.RFC3339Nano), started.AdminToken)
	frames, _ := mediatest.DecodeBytes(t, video)
	require.NotEmpty(t, frames)
}
