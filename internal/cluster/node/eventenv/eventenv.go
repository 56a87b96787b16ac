// Package eventenv declares what package eventlog needs of a node, so that package node can build it without importing that.
package eventenv

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// Environment is the argument of eventlog's constructors.
type Environment struct {
	Name, Machine string
	DataDir       string
	Logger        *slog.Logger
	Clock         *clock.Clock
	Metrics       prometheus.Registerer
	Server        *rpc.Server
	Client        *rpc.Client
}
