package eventlog_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestAlertsAuditLogAndTimelinesWorkWithTwoMembersDown(t *testing.T) {
	started, admin := clitest.StartCluster(t, launcher.Options{
		Nodes: launcher.NodeCounts{Control: 1, Capture: 1, Record: 8, Detect: 1, Gateway: 1}.BuildSpecs(),
	})
	client, err := apiclient.New(apiclient.Options{
		URLs: []string{started.GetNode("gateway-0").APIURL}, Token: started.AdminToken,
	})
	require.NoError(t, err)
	defer client.Close()
	cameras := admin.AddCameras("Harbor", "Harbor", "Central")
	var members []api.Node
	clitest.WaitUntil(t, "the group has five members", func() bool {
		members = slices.DeleteFunc(clitest.RunJSON[api.Status](admin, "status").Nodes, func(node api.Node) bool {
			return !node.EventMember
		})
		return len(members) == 5 && len(clitest.RunJSON[[]api.Alert](admin, "alerts")) > 0
	})
	for index, member := range members[:2] {
		started.GetNode(member.Name).Kill()
		killedAt := time.Now()
		var alerts []api.Alert
		clitest.WaitUntil(t, "a new alert is stored", func() bool {
			alerts = clitest.RunJSON[[]api.Alert](admin, "alerts")
			return alerts[len(alerts)-1].CaptureTime.After(killedAt)
		})
		require.Contains(t, admin.Run("alert", "acknowledge", alerts[len(alerts)-1].ID), api.AlertAcknowledged)
		require.Len(t, clitest.RunJSON[[]api.AuditEntry](admin, "audit", "--action", "acknowledge_alert"), index+1)
		for _, camera := range cameras {
			_, err := apiclient.Fetch[api.Timeline](t.Context(), client, http.MethodGet,
				apiclient.BuildPath("cameras", camera.ID, "timeline"), nil, nil)
			require.NoError(t, err)
		}
	}
	started.GetNode(members[2].Name).Kill()
	require.Contains(t, admin.RunFailing("alerts"), "3 members of the event group are unavailable")
	clitest.WaitUntil(t, "the status reports the group", func() bool {
		status, err := apiclient.Fetch[api.Status](t.Context(), client, http.MethodGet, "/status", nil, nil)
		return err == nil && slices.ContainsFunc(status.Problems, func(problem api.Health) bool {
			return problem.Kind == "event_group_unavailable"
		})
	})
}
