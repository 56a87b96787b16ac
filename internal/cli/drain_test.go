package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

func TestDrainSaysThatTooFewRecordMachinesRemain(t *testing.T) {
	draining := api.Node{Name: "a", Machine: "a", Role: "record", State: "draining", Alive: true, CameraCount: 3}
	status := api.Status{Nodes: []api.Node{draining}}
	for _, machine := range []string{"b", "b", "c"} {
		require.Contains(t, describeTransition(draining, status), "two other active record machines")
		status.Nodes = append(status.Nodes, api.Node{Machine: machine, Role: "record", State: nodeActive, Alive: true})
	}
	require.NotContains(t, describeTransition(draining, status), "record machines")
}

func TestDecommissionNamesTheEventGroupThatItWaitsFor(t *testing.T) {
	var leaving api.Node
	require.NoError(t, json.Unmarshal([]byte(`{"name": "a", "role": "record", "alive": true,
		"decommission": {"waiting_for": ["b"]}}`), &leaving))
	status := api.Status{Problems: []api.Health{{Kind: "node_down", Message: "c is down"}}}
	require.Contains(t, describeTransition(leaving, status), "not confirmed by b; repair")
	status.Problems = append(status.Problems, api.Health{Kind: "event_group_unavailable", Message: "start b"})
	require.Contains(t, describeTransition(leaving, status), "not confirmed by b; start b; repair")
}

func TestRefusedDecommissionOfAMachineLeavesItsNodesInTheirStates(t *testing.T) {
	expected := []api.Node{
		{Name: "m-control", Machine: "m", State: nodeActive}, {Name: "m-capture", Machine: "m", State: nodeDraining},
		{Name: "m-detect", Machine: "m", State: nodeRemoved}, {Name: "m-record", Machine: "m", State: nodeDraining},
	}
	var mutex sync.Mutex
	nodes := slices.Clone(expected)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		name, action := path.Base(path.Dir(request.URL.Path)), path.Base(request.URL.Path)
		index := slices.IndexFunc(nodes, func(node api.Node) bool { return node.Name == name })
		switch {
		case action == "status":
			_ = json.NewEncoder(writer).Encode(api.Status{Nodes: nodes})
		case name == "m-record", action == "drain" && nodes[index].State == nodeRemoved:
			writer.WriteHeader(http.StatusConflict)
			_ = json.NewEncoder(writer).Encode(api.Problem{Status: http.StatusConflict, Detail: "add one first"})
		default:
			nodes[index].State = map[string]string{"decommission": nodeRemoved, "drain": nodeDraining, "undrain": nodeActive}[action]
		}
	}))
	defer server.Close()
	client, err := apiclient.New(apiclient.Options{URLs: []string{server.URL}, Token: "token"})
	require.NoError(t, err)
	command := DecommissionCommand{NodeTransition: NodeTransition{Target: "m"}}
	require.ErrorContains(t, command.Run(t.Context(), &Session{Client: client}), "add one first")
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, expected, nodes)
}
