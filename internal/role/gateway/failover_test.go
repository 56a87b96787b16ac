package gateway_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/launchertest"
)

// receiveSegmentEvents returns as soon as count segment events have arrived.
func receiveSegmentEvents(t *testing.T, client *apiclient.Client, count int) (segments []api.Segment) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	errComplete := errors.New("all events have arrived")
	err := client.StreamEvents(ctx, apiclient.EventOptions{Types: []string{api.EventSegment}},
		func(event apiclient.Event) error {
			received, err := apiclient.DecodeEvent[api.Segment](event)
			segments = append(segments, received)
			if err == nil && len(segments) == count {
				return errComplete
			}
			return err
		})
	require.ErrorIs(t, err, errComplete)
	return segments
}

// requireVisible checks that an acknowledged segment is listed, readable and outside every gap, and
// returns the newest listed segment.
func requireVisible(t *testing.T, client *apiclient.Client, expected api.Segment) api.Segment {
	t.Helper()
	startedAt := time.Now()
	listed, err := client.ListSegments(t.Context(), expected.Camera, time.Time{}, time.Time{})
	require.NoError(t, err)
	t.Logf("the listing took %s", time.Since(startedAt))
	require.True(t, slices.ContainsFunc(listed, func(s api.Segment) bool {
		return s.ID == expected.ID
	}), "segment %s is not listed", expected.ID)

	body, err := client.ReadSegment(t.Context(), expected.Camera, expected.ID, nil)
	require.NoError(t, err)
	require.Equal(t, expected.CRC32C, segment.ComputeChecksum(body))
	gaps, err := client.ListGaps(t.Context(), expected.Camera, expected.Start, expected.End)
	require.NoError(t, err)
	require.Empty(t, gaps)
	return listed[len(listed)-1]
}

func TestAcknowledgedVideoStaysVisibleWithoutOwner(t *testing.T) {
	t.Parallel()
	// With one capture node, no successor seals the epoch.
	c := launchertest.StartCluster(t, launcher.Options{
		EnableFaultInjection: true, Nodes: launcher.NodeCounts{Control: 1, Capture: 1, Record: 3, Gateway: 1}.BuildSpecs(),
	})
	cameras, err := simulator.Start(simulator.Options{Seed: 1, Cameras: simulator.NewDemoCameras(1)})
	require.NoError(t, err)
	t.Cleanup(cameras.Close)
	camera := cameras.ListCameras()[0]
	_, err = c.API.PutCamera(t.Context(), camera.ID, api.CameraSpec{
		MainURL: camera.MainURL, BitrateMbps: camera.Config.Main.BitrateMbps,
	})
	require.NoError(t, err)

	acknowledged := receiveSegmentEvents(t, c.API, 2)
	require.NoError(t,
		c.InjectFault(t.Context(), "capture-0", node.PartitionFault, rpc.PartitionRules{BlockTo: []string{"gateway-0"}}))
	requireVisible(t, c.API, acknowledged[1])
	require.NoError(t, c.InjectFault(t.Context(), "capture-0", node.PartitionFault, rpc.PartitionRules{}))

	acknowledged = receiveSegmentEvents(t, c.API, 4)
	exportVideo := func() []byte {
		body, err := c.API.OpenVideo(t.Context(), camera.ID, acknowledged[0].Start, acknowledged[3].End)
		require.NoError(t, err)
		defer body.Close()
		content, err := io.ReadAll(body)
		require.NoError(t, err)
		return content
	}
	c.GetNode("capture-0").Kill()
	newest := requireVisible(t, c.API, acknowledged[3])
	videoWithoutOwner := exportVideo()
	require.NoError(t, c.GetNode("capture-0").Start())
	later := receiveSegmentEvents(t, c.API, 2)
	requireVisible(t, c.API, newest)
	require.Equal(t, segment.ComputeChecksum(exportVideo()), segment.ComputeChecksum(videoWithoutOwner),
		"the export changed after the seal")

	for _, name := range []string{"capture-0", later[1].Machines[0], c.ListNodes(cluster.RoleControl)[0].Name} {
		c.GetNode(name).Kill()
	}
	requireVisible(t, c.API, later[1])
}
