package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/testutil/controltest"
)

const pollInterval = 20 * time.Millisecond

// testCluster is a control cluster with data nodes that only run their control plane clients.
type testCluster struct {
	*controltest.Cluster
	t       *testing.T
	envs    map[string]*node.Env
	clients map[string]*controlclient.Client
}

func newTestCluster(t *testing.T, control *controltest.Cluster) *testCluster {
	return &testCluster{Cluster: control, t: t, envs: map[string]*node.Env{}, clients: map[string]*controlclient.Client{}}
}

func startCluster(t *testing.T, controlCount, captureCount, recordCount int) *testCluster {
	c := newTestCluster(t, controltest.StartCluster(t, controlCount))
	for _, control := range c.Nodes {
		waitUntil(t, control.Name+" is ready", control.Env.IsReady)
		waitUntil(t, control.Name+" is registered", func() bool { _, found := c.Admin.GetNode(control.Name); return found })
	}
	c.addDataNodes(captureCount, recordCount)
	return c
}

func (c *testCluster) addDataNodes(captureCount, recordCount int) {
	for index := range captureCount {
		c.addNode(fmt.Sprintf("capture-%d", index), cluster.RoleCapture, controlclient.Options{})
	}
	for index := range recordCount {
		c.addNode(fmt.Sprintf("record-%d", index), cluster.RoleRecord, controlclient.Options{})
	}
}

func (c *testCluster) addNode(name string, role cluster.Role, clientOptions controlclient.Options,
	options ...func(*node.Config)) *controlclient.Client {
	c.envs[name], c.clients[name] = c.Connect(c.t, name, role, clientOptions, options...)
	return c.clients[name]
}

func (c *testCluster) stopNode(name string) {
	c.clients[name].Close()
	c.envs[name].Close()
}

func (c *testCluster) restartNode(name string) *controlclient.Client {
	c.stopNode(name)
	previous := c.envs[name].Config
	return c.addNode(name, previous.Role, controlclient.Options{}, func(config *node.Config) {
		config.DataDir = previous.DataDir
	})
}

func (c *testCluster) putCameras(count int) {
	for index := range count {
		c.PutCamera(c.t, fmt.Sprintf("camera-%d", index))
	}
}

func (c *testCluster) countOwned(owner string) (count int) {
	for _, camera := range c.Admin.ListCameras() {
		if camera.Owner == owner {
			count++
		}
	}
	return count
}

func (c *testCluster) getStatus() controlclient.Status {
	status, err := c.Admin.GetStatus(c.t.Context())
	require.NoError(c.t, err)
	return status
}

func (c *testCluster) hasWarning(code string) bool {
	return slices.ContainsFunc(c.getStatus().Warnings, func(warning controlclient.Warning) bool {
		return warning.Code == code
	})
}

// splitControlNodes returns the leader and the other control nodes.
func (c *testCluster) splitControlNodes() (leader *controltest.Node, followers []*controltest.Node) {
	name := c.getStatus().Leader
	for _, control := range c.Nodes {
		if control.Name == name {
			leader = control
		} else {
			followers = append(followers, control)
		}
	}
	return leader, followers
}

// waitUntil polls condition for 40 s, not counting the time by which the host delays a poll.
func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(40 * time.Second); !condition(); {
		require.True(t, time.Now().Before(deadline), "timeout waiting until %s", description)
		nextPoll := time.Now().Add(pollInterval)
		time.Sleep(pollInterval)
		deadline = deadline.Add(time.Since(nextPoll))
	}
}
