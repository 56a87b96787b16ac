// Package controlenv declares what package controlclient needs of a node. It is a package of its own so that neither
// that package nor package node imports the other.
package controlenv

import (
	"log/slog"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// Environment is the argument of controlclient's constructors.
type Environment struct {
	Name, Machine, FailureDomain string
	Role                         cluster.Role
	Incarnation                  string
	Address                      string // at which other nodes reach this one
	ControlAddresses             []string
	DataDirectory                string
	Logger                       *slog.Logger
	Clock                        *clock.Clock
	Client                       *rpc.Client
	Server                       *rpc.Server
	// Abort makes the node save its data and exit with cause.
	Abort func(cause error)
	// HostedHeartbeats is an unbuffered channel that the nodes of one process share, or nil. A node with IsHosted sends on it,
	// and the host receives.
	HostedHeartbeats chan HostedHeartbeat
	IsHosted         bool
}

// HostedHeartbeat is the heartbeat of a hosted node that waits for the next one of its host.
type HostedHeartbeat struct {
	Address string // of the control node
	// Encode returns the heartbeat with the current time. The host calls it only if it sends to Address.
	Encode func() []byte
	// Reply gets the encoded reply, or nil. It has room for one value.
	Reply chan<- []byte
}
