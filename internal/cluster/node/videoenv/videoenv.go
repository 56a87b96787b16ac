// Package videoenv declares what package videolog needs of a node. It is a package of its own so that package node can
// build it without importing that.
package videoenv

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
)

// Environment is the argument of videolog's constructors.
type Environment struct {
	Name      string
	Scheduler fairqueue.Policy
	Logger    *slog.Logger
	Clock     *clock.Clock
	Metrics   prometheus.Registerer
	Cipher    *segment.Cipher
	Server    *rpc.Server
	Client    *rpc.Client
}
