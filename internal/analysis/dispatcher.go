// Package analysis samples cameras, dispatches frames to detect nodes and raises alerts.
package analysis

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/node"
)

// Control is what a Dispatcher needs from the control plane. *controlplane.Client implements it.
type Control interface {
	eventlog.Membership
	GetSamplingShare() float64
}

// Dispatcher shares the detect nodes among the lanes of one capture node.
type Dispatcher struct{}

// NewDispatcher starts a dispatcher.
func NewDispatcher(env *node.Env, control Control, publisher *eventlog.Publisher) *Dispatcher {
	return nil
}

// OpenLane starts analyzing a camera. It does not block.
func (d *Dispatcher) OpenLane(camera cluster.Camera) *Lane { return nil }

// GetReport returns the heartbeat's analysis section.
func (d *Dispatcher) GetReport() *cluster.AnalysisReport { return nil }

// Close stops the dispatcher. Close the lanes before it and the publisher after it.
func (d *Dispatcher) Close() {}

// Lane is one camera's analysis. Keep it open across reconnects.
type Lane struct{}

// Offer takes a substream frame. It never blocks and does not retain frame.Data.
func (l *Lane) Offer(frame media.Frame) {}

// Update applies a changed camera.
func (l *Lane) Update(camera cluster.Camera) {}

// GetStatus returns the lane's state.
func (l *Lane) GetStatus() cluster.LaneStatus { return cluster.LaneStatus{} }

// Close stops the lane.
func (l *Lane) Close() {}
