// Package controlplane is the protocol of the control role and the client that every node runs.
//
// A Client sends heartbeats, keeps the node's clock on the cluster clock, and maintains a view: a
// watched copy of the control state, persisted in the data directory, that stays readable while every
// control node is down. The Get and List methods read the view and never block.
//
//	role     cameras in the view                          other nodes in the view
//	capture  it owns, stands by for or has an open epoch  its subset, and those its cameras refer to
//	record   with it in any epoch's nodeset               those its cameras refer to
//	detect   none                                         none
//	gateway  all, and the documents                       all
//
// Every view also has the node itself, the control nodes and the gateways.
//
// Methods that take a context are linearizable calls to the leader. They retry across leader changes
// for at most 10 s and then fail with ErrUnavailable. A call waits briefly for the view to include its
// result.
package controlplane

import (
	"context"
	"io"

	"github.com/faircam/faircam/internal/cluster"
)

// Options configures a Client.
type Options struct {
	Capacity cluster.Capacity
	// Report is called for each heartbeat, from before Connect returns. It must not block.
	Report func() cluster.NodeReport
	// ListSilentCameras returns the IDs of the cameras that this capture node owns and that have sent
	// no main-stream frame for 1 s.
	ListSilentCameras func() []string
	// ProbeCamera returns nil if this capture node can reach the camera's main stream. The controller
	// compares probes from two nodes to distinguish an isolated owner from a camera outage.
	ProbeCamera func(ctx context.Context, spec cluster.CameraSpec) error
}

// Client is a node's connection to the control plane. It is safe for concurrent use.
type Client struct {
	role cluster.Role
	view *view
}

// Close stops the heartbeats and the watch, and persists the view.
func (c *Client) Close() {}

// SetCapacity replaces the capacity that the node offers. Each change is a durable write.
func (c *Client) SetCapacity(cluster.Capacity) {}

// IsConnected reports whether a leader has answered a recent heartbeat.
func (c *Client) IsConnected() bool { return false }

// HasSuccessor reports whether another capture node can take this node's cameras now.
func (c *Client) HasSuccessor() bool { return false }

// GetSamplingShare returns the cluster-wide sampling rate per unit of priority weight, in frames per
// second: a camera samples at min(5, max(1, share*weight)).
func (c *Client) GetSamplingShare() float64 { return 5 }

// SyncView returns once the view includes every change committed before the call.
func (c *Client) SyncView(context.Context) error { return ErrUnavailable }

// WriteBackup writes a consistent copy of the control state, camera passwords included.
func (c *Client) WriteBackup(context.Context, io.Writer) error { return ErrUnavailable }

// RestoreBackup merges a backup into the control state.
func (c *Client) RestoreBackup(context.Context, io.Reader) error { return ErrUnavailable }

func (c *Client) call(context.Context, Request) (Response, error) { return Response{}, ErrUnavailable }
