package system

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestEitherRoomCanFailBesideAWitness(t *testing.T) {
	t.Parallel()
	counts := launcher.NodeCounts{Control: 3, Machines: 4, Gateway: 2, Racks: 2, Witness: true}
	for _, lostRoom := range []string{"rack-0", "rack-1"} {
		t.Run(lostRoom, func(t *testing.T) {
			t.Parallel()
			specs := counts.BuildSpecs()
			for index := range specs {
				if specs[index].Name == "gateway-0" && lostRoom == "rack-0" { // The client uses this gateway.
					specs[index].FailureDomain, specs[index+1].FailureDomain = "rack-1", "rack-0"
				}
			}
			started, admin := clitest.StartCluster(t, launcher.Options{Nodes: specs})
			admin.AddCameras("Harbor")
			admin.WaitForVideo(2 * time.Second)
			clitest.WaitUntil(t, "the witness is in the event group, and no domain is critical", func() bool {
				status := clitest.RunJSON[api.Status](admin, "status")
				return slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.Witness && node.EventMember }) &&
					!slices.ContainsFunc(status.Problems, func(problem api.Health) bool {
						return problem.Kind == "failure_domain_critical" || problem.Kind == "event_group_in_one_domain"
					})
			})
			before := listSegments(t, started, time.Time{}, time.Time{})

			for _, node := range started.Nodes {
				if node.FailureDomain == lostRoom {
					node.Kill()
				}
			}

			failureTime := time.Now()
			clitest.WaitUntil(t, "the other room stores new video", func() bool {
				segments, err := started.API.ListSegments(t.Context(), clitest.FirstCamera, failureTime, time.Time{})
				return err == nil && len(segments) >= 3
			})
			for _, segment := range listSegments(t, started, time.Time{}, time.Time{}) {
				require.NotContains(t, segment.Machines, launcher.WitnessName)
			}
			gaps, err := started.API.ListGaps(t.Context(), clitest.FirstCamera, before[0].Start, before[len(before)-1].End)
			require.NoError(t, err)
			require.Empty(t, gaps)
			var alert api.Alert
			clitest.WaitUntil(t, "a new alert is stored", func() bool {
				alerts := clitest.RunJSON[[]api.Alert](admin, "alert", "list")
				index := slices.IndexFunc(alerts, func(alert api.Alert) bool { return alert.CaptureTime.After(failureTime) })
				if index >= 0 {
					alert = alerts[index]
				}
				return index >= 0
			})
			admin.Run("alert", "ack", alert.ID)
		})
	}
}
