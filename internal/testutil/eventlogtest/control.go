// Package eventlogtest provides an in-memory control plane for tests of the alert path.
package eventlogtest

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// State is the content of a Control.
type State struct {
	Nodes          []cluster.Node
	Cameras        []cluster.Camera
	Settings       cluster.Settings
	SamplingShare  float64
	SiteLocations  map[string]*time.Location
	EventGroup     cluster.EventGroup
	IsDisconnected bool
}

// Control implements store.Control and analysis.Control. The zero value is an empty cluster.
type Control struct {
	mutex sync.Mutex
	state State
}

// Update changes the state.
func (c *Control) Update(change func(*State)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change(&c.state)
}

// AddNode creates a node environment and registers it, replacing any node of the same name.
func (c *Control) AddNode(t testing.TB, name string, role cluster.Role, options ...func(*node.Config)) *node.Env {
	env := nodetest.NewEnv(t, name, role, options...)
	c.Update(func(state *State) {
		state.Nodes = append(slices.DeleteFunc(state.Nodes, func(existing cluster.Node) bool {
			return existing.Name == name
		}),
			cluster.Node{
				Name: name, Role: role, Machine: env.Config.Machine, Address: env.Server.Address(), State: cluster.NodeActive,
				JoinedAt: 1,
			})
	})
	return env
}

// UpdateNode changes a registered node.
func (c *Control) UpdateNode(name string, change func(*cluster.Node)) {
	c.Update(func(state *State) {
		change(&state.Nodes[slices.IndexFunc(state.Nodes, func(existing cluster.Node) bool { return existing.Name == name })])
	})
}

// ListNodes returns the nodes of a role that are not removed.
func (c *Control) ListNodes(role cluster.Role) []cluster.Node {
	var nodes []cluster.Node
	c.Update(func(state *State) { nodes = slices.Clone(state.Nodes) })
	return slices.DeleteFunc(nodes, func(existing cluster.Node) bool {
		return existing.Role != role || existing.State == cluster.NodeRemoved
	})
}

// HasRemovedNode reports whether a node of role is removed.
func (c *Control) HasRemovedNode(role cluster.Role) (found bool) {
	c.Update(func(state *State) {
		found = slices.ContainsFunc(state.Nodes, func(existing cluster.Node) bool {
			return existing.Role == role && existing.State == cluster.NodeRemoved
		})
	})
	return found
}

// ListSubset is ListNodes.
func (c *Control) ListSubset(role cluster.Role) []cluster.Node { return c.ListNodes(role) }

// FetchCameras returns those of the cameras that exist.
func (c *Control) FetchCameras(_ context.Context, ids []string) (cameras []cluster.Camera, err error) {
	c.Update(func(state *State) { cameras = slices.Clone(state.Cameras) })
	return slices.DeleteFunc(cameras, func(camera cluster.Camera) bool { return !slices.Contains(ids, camera.ID) }), nil
}

// GetCamera returns one camera.
func (c *Control) GetCamera(id string) (cluster.Camera, bool) {
	if cameras, _ := c.FetchCameras(context.Background(), []string{id}); len(cameras) > 0 {
		return cameras[0], true
	}
	return cluster.Camera{}, false
}

// GetSettings returns State.Settings.
func (c *Control) GetSettings() (settings cluster.Settings) {
	c.Update(func(state *State) { settings = state.Settings })
	return settings
}

// GetSamplingShare returns State.SamplingShare.
func (c *Control) GetSamplingShare() (share float64) {
	c.Update(func(state *State) { share = state.SamplingShare })
	return share
}

// GetNode returns a node, which may be removed.
func (c *Control) GetNode(name string) (node cluster.Node, found bool) {
	c.Update(func(state *State) {
		if index := slices.IndexFunc(state.Nodes, func(existing cluster.Node) bool {
			return existing.Name == name
		}); index >= 0 {
			node, found = state.Nodes[index], true
		}
	})
	return node, found
}

// GetEventGroup returns State.EventGroup.
func (c *Control) GetEventGroup() (group cluster.EventGroup) {
	c.Update(func(state *State) { group = state.EventGroup })
	return group
}

// IsConnected negates State.IsDisconnected.
func (c *Control) IsConnected() (isConnected bool) {
	c.Update(func(state *State) { isConnected = !state.IsDisconnected })
	return isConnected
}

// GetSiteLocation returns the site's entry in State.SiteLocations.
func (c *Control) GetSiteLocation(site string) (location *time.Location) {
	c.Update(func(state *State) { location = state.SiteLocations[site] })
	return location
}
