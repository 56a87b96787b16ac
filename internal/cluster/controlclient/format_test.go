package controlclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestFieldsThatTheFirstReleaseDropsWaitForTheUpgrade(t *testing.T) {
	for field, spec := range map[string]cluster.CameraSpec{
		"zone_settings":   {ZoneSettings: []cluster.ZoneSettings{{Name: "Track"}}},
		"max_object_area": {Detection: cluster.DetectionOptions{MaxObjectArea: 0.5}},
	} {
		for _, role := range []cluster.Role{cluster.RoleControl, cluster.RoleCapture, cluster.RoleGateway} {
			client := &Client{view: newView()}
			client.view.nodes["node"] = cluster.Node{Name: "node", Role: role}
			require.ErrorContains(t, client.CheckSpecFormat(&cluster.CameraSpec{}, &spec), field)
			require.Nil(t, client.CheckSpecFormat(&spec, &spec))
			client.view.nodes["node"] = cluster.Node{Name: "node", Role: role, FormatVersion: cluster.FormatVersion1}
			require.Nil(t, client.CheckSpecFormat(&cluster.CameraSpec{}, &spec))
		}
	}
}

func TestChangeOfSiteWaitsForTheUpgradeOfTheControlNodes(t *testing.T) {
	stored, moved := cluster.CameraSpec{MainURL: "url", Site: "east"}, cluster.CameraSpec{MainURL: "url", Site: "west"}
	client := &Client{view: newView()}
	client.view.nodes["capture"] = cluster.Node{Name: "capture", Role: cluster.RoleCapture}
	require.Nil(t, client.CheckSpecFormat(&stored, &moved))
	client.view.nodes["control"] = cluster.Node{Name: "control", Role: cluster.RoleControl}
	require.ErrorIs(t, client.CheckSpecFormat(&stored, &moved), ErrConflict)
	require.Nil(t, client.CheckSpecFormat(&cluster.CameraSpec{}, &moved), "a new camera has no former site")
}
