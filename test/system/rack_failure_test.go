package system

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clitest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

const (
	frameRate = 25
	// overflowBytes is the video beyond a spool of 1 MB that the camera sends during the outage.
	overflowBytes = 5_000_000
)

func TestVideoSurvivesTheLossOfItsOwnerAndBothHolders(t *testing.T) {
	t.Parallel()
	for name, endOutage := range map[string]func(*testing.T, clitest.Shell, *launcher.Node){
		"holders return": func(t *testing.T, _ clitest.Shell, holder *launcher.Node) { require.NoError(t, holder.Start()) },
		"holders are decommissioned": func(t *testing.T, admin clitest.Shell, holder *launcher.Node) {
			// Only a decommission of a node that control knows to be down declares it dead.
			clitest.WaitUntil(t, "the holder is down", func() bool {
				return slices.ContainsFunc(clitest.RunJSON[api.Status](admin, "status").Nodes, func(node api.Node) bool {
					return node.Name == holder.Name && !node.Alive
				})
			})
			admin.Run("decommission", holder.Name, "--force", "--no-wait")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			specs := launcher.NodeCounts{Control: 1, Capture: 2, Record: 5, Detect: 1, Gateway: 1}.BuildSpecs()
			for index := range specs {
				if specs[index].Role == cluster.RoleCapture {
					specs[index].Args = []string{"--spool-quota=1MB"}
				}
			}
			started, admin := clitest.StartCluster(t, launcher.Options{Nodes: specs})
			admin.AddCameras("Harbor")
			admin.WaitForVideo(4 * time.Second)
			segments := listSegments(t, started, time.Time{}, time.Time{})
			newest := segments[len(segments)-1]
			started.GetNode(clitest.RunJSON[api.Camera](admin, "camera", "show", clitest.FirstCamera).Owner).Kill()
			for _, holder := range newest.Machines[:2] {
				started.GetNode(holder).Kill()
			}
			clitest.WaitUntil(t, "the successor owns the camera", func() bool {
				return started.GetNode(clitest.RunJSON[api.Camera](admin, "camera", "show", clitest.FirstCamera).Owner).IsRunning()
			})
			start := time.Now().Add(2 * time.Second) // includes the successor's connection to the camera
			clitest.WaitUntil(t, "the running record nodes store what the spool cannot", func() bool {
				var usedBytes int64
				for _, node := range clitest.RunJSON[api.Status](admin, "status").Nodes {
					if node.Record != nil && started.GetNode(node.Name).IsRunning() {
						usedBytes += node.Record.UsedBytes
					}
				}
				return usedBytes >= 2*overflowBytes
			})
			end := time.Now()
			for _, holder := range newest.Machines[:2] {
				endOutage(t, admin, started.GetNode(holder))
			}
			admin.WaitForVideo(time.Second)

			requireCompleteVideo(t, started, admin, start, end)

			if started.GetNode(newest.Machines[0]).IsRunning() {
				requireCompleteVideo(t, started, admin, segments[0].Start, newest.End)
			} else {
				requireReportedLoss(t, started, admin, segments[0].End, newest.End)
			}
		})
	}
}

func requireCompleteVideo(t *testing.T, started *launcher.Cluster, admin clitest.Shell, start, end time.Time) {
	clitest.WaitUntil(t, "the interval has no gap", func() bool {
		gaps, err := started.API.ListGaps(t.Context(), clitest.FirstCamera, start, end)
		return err == nil && len(gaps) == 0
	})
	for _, segment := range listSegments(t, started, start, end) {
		require.GreaterOrEqual(t, len(segment.Machines), 2, segment.ID)
	}
	admin.Run("export", clitest.FirstCamera, "--start", start.Format(time.RFC3339Nano), "--end",
		end.Format(time.RFC3339Nano), "--output", "video.mp4", "--force")
	frames, _ := mediatest.DecodeFile(t, admin.GetPath("video.mp4"))
	require.GreaterOrEqual(t, len(frames), int(end.Sub(start).Seconds()*frameRate)-1)
}

// requireReportedLoss requires that acknowledged video which is no longer stored is reported as lost.
func requireReportedLoss(t *testing.T, started *launcher.Cluster, admin clitest.Shell, start, end time.Time) {
	gaps, err := started.API.ListGaps(t.Context(), clitest.FirstCamera, start, end)
	require.NoError(t, err)
	require.NotEmpty(t, gaps)
	for _, gap := range gaps {
		require.EqualValues(t, cluster.CauseDataLost, gap.Cause, "%+v", gaps)
	}
	clitest.WaitUntil(t, "the status has video_lost", func() bool {
		return slices.ContainsFunc(clitest.RunJSON[api.Status](admin, "status").Problems, func(problem api.Health) bool {
			return problem.Kind == "video_lost"
		})
	})
}

func listSegments(t *testing.T, started *launcher.Cluster, start, end time.Time) []api.Segment {
	segments, err := started.API.ListSegments(t.Context(), clitest.FirstCamera, start, end)
	require.NoError(t, err)
	require.NotEmpty(t, segments)
	return segments
}
