package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestOnlyOneMachinesDataRolesShareAProcess(t *testing.T) {
	buildSpec := func(role cluster.Role, machine, directory string) Spec {
		return Spec{Config: Config{Role: role, Name: string(role), Machine: machine, DataDir: directory}}
	}
	capture, record := buildSpec(cluster.RoleCapture, "a", "/1"), buildSpec(cluster.RoleRecord, "a", "/2")
	require.NoError(t, checkHostedNodes(capture.Config, []Spec{record, buildSpec(cluster.RoleDetect, "a", "/3")}))
	for message, specs := range map[string][]Spec{
		"only a capture node shares its process": {record, capture},
		`adds the gateway node "gateway"`:        {capture, buildSpec(cluster.RoleGateway, "a", "/2")},
		"at most one node of each role":          {capture, record, record},
		"give both the same --machine":           {capture, buildSpec(cluster.RoleRecord, "b", "/2")},
		"another node's --data-dir /1":           {capture, buildSpec(cluster.RoleRecord, "a", "/1")},
	} {
		require.ErrorContains(t, Run(t.Context(), specs[0], specs[1:]...), message)
	}
}
