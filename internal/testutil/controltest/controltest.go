// Package controltest runs in-process control nodes for tests.
//
//	control := controltest.Start(t)
//	env := control.NewEnv(t, "record-0", cluster.RoleRecord) // for a role's Run, which connects itself
//	_, capture := control.Connect(t, "capture-0", cluster.RoleCapture, controlplane.Options{})
//	camera := control.PutCamera(t, "camera-1")
package controltest

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/role/control"
	"github.com/faircam/faircam/internal/testutil/loopbacktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

const connectTimeout = time.Minute

// Cluster is a set of control nodes that stops when the test ends.
type Cluster struct {
	Nodes []*Node
	// Addresses is the value of node.Config.Control.
	Addresses []string
	// Admin is the client of a gateway node named "admin", which serves no other RPC.
	Admin *controlclient.Client
}

// Node is one control node. It keeps its addresses and data directory across restarts.
type Node struct {
	Name, Address, DataDir string
	Config                 control.Config
	// Control is the node's --control flag.
	Control []string
	Env     *node.Env // of the latest start
	stop    func()
}

// Start starts one control node and connects Admin.
func Start(t testing.TB, options ...func(*control.Config)) *Cluster {
	t.Helper()
	return StartCluster(t, 1, options...)
}

// StartCluster starts nodeCount control nodes and connects Admin.
func StartCluster(t testing.TB, nodeCount int, options ...func(*control.Config)) *Cluster {
	t.Helper()
	c := &Cluster{}
	var initialCluster []string
	for range nodeCount {
		added := c.AddNode(t, options...)
		initialCluster = append(initialCluster, added.Name+"="+added.Config.PeerListen)
	}
	for _, added := range c.Nodes {
		added.Config.InitialCluster, added.Control = initialCluster, c.Addresses
		added.Start(t)
	}
	_, c.Admin = c.Connect(t, "admin", cluster.RoleGateway, controlclient.Options{})
	return c
}

// AddNode defines another control node without starting it.
func (c *Cluster) AddNode(t testing.TB, options ...func(*control.Config)) *Node {
	t.Helper()
	added := &Node{
		Name: fmt.Sprintf("control-%d", len(c.Nodes)), Address: loopbacktest.ReserveAddress(t), DataDir: t.TempDir(),
	}
	added.Config.PeerListen = loopbacktest.ReserveAddress(t)
	for _, option := range options {
		option(&added.Config)
	}
	c.Nodes, c.Addresses = append(c.Nodes, added), append(c.Addresses, added.Address)
	added.Control = c.Addresses
	return added
}

// Start starts or restarts the node, without waiting until it is ready.
func (n *Node) Start(t testing.TB) {
	t.Helper()
	env := nodetest.NewEnv(t, n.Name, cluster.RoleControl, func(config *node.Config) {
		config.DataDir, config.Listen, config.Control = n.DataDir, n.Address, n.Control
	})
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func(config control.Config) { result <- control.Run(ctx, env, config) }(n.Config)
	n.Env, n.stop = env, sync.OnceFunc(func() {
		cancel()
		assert.NoError(t, <-result)
		env.Close()
	})
	t.Cleanup(n.stop)
}

// Stop stops the node and waits for it to exit.
func (n *Node) Stop() { n.stop() }

// NewEnv returns a node environment whose Config.Control names this cluster.
func (c *Cluster) NewEnv(t testing.TB, name string, role cluster.Role, options ...func(*node.Config)) *node.Env {
	t.Helper()
	setControl := func(config *node.Config) { config.Control = c.Addresses }
	return nodetest.NewEnv(t, name, role, append([]func(*node.Config){setControl}, options...)...)
}

// Connect registers a node and returns its environment and client. Closing the client makes it fail.
func (c *Cluster) Connect(t testing.TB, name string, role cluster.Role, clientOptions controlclient.Options,
	options ...func(*node.Config)) (*node.Env, *controlclient.Client) {
	t.Helper()
	env := c.NewEnv(t, name, role, options...)
	ctx, cancel := context.WithTimeout(t.Context(), connectTimeout)
	defer cancel()
	var connected atomic.Pointer[controlclient.Client]
	if getReport := clientOptions.Report; role == cluster.RoleCapture {
		clientOptions.Report = func() (report cluster.NodeReport) {
			if getReport != nil {
				report = getReport()
			}
			return addTrialSessions(report, name, connected.Load())
		}
	}
	client, err := controlclient.Connect(ctx, env.GetControlEnvironment(), clientOptions)
	require.NoError(t, err)
	connected.Store(client)
	t.Cleanup(client.Close)
	return env, client
}

// addTrialSessions lets a fake capture node win its trials: it reports a timely session for each camera of which it is
// the candidate or the standby, unless the test has set its sessions. client is nil until the node has connected.
func addTrialSessions(report cluster.NodeReport, name string, client *controlclient.Client) cluster.NodeReport {
	capture := *cmp.Or(report.Capture, &cluster.CaptureReport{})
	if client == nil || capture.Sessions != nil {
		return report
	}
	for _, camera := range client.ListCameras() {
		if camera.Candidate == name || camera.Standby == name {
			capture.Sessions = append(capture.Sessions, cluster.SessionReport{Camera: camera.ID, IsConnected: true, FirstKeyframe: 1})
			report.Capture = &capture
		}
	}
	return report
}

// PutCamera admits a 4 Mbit/s camera without analysis. Admission needs a capture node and two record
// nodes, and a detect node for a camera with a substream.
func (c *Cluster) PutCamera(t testing.TB, id string, options ...func(*cluster.CameraSpec)) cluster.Camera {
	t.Helper()
	spec := cluster.CameraSpec{
		MainURL: "rtsp://camera.invalid/" + id, BitrateMbps: 4, Priority: cluster.PriorityNormal,
		Detector: cluster.DetectorSynthetic,
	}
	for _, option := range options {
		option(&spec)
	}
	result, err := c.Admin.PutCamera(t.Context(), controlclient.CameraPut{ID: id, Spec: spec})
	require.NoError(t, err)
	return *result.Camera
}
