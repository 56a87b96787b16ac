package capture

import (
	"sync/atomic"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
)

// assignment is a pipeline's view of its camera, and of this node's roles for it. The supervisor updates it.
type assignment struct {
	id, nodeName string
	startedAt    clock.Time // of the pipeline
	// specChanged wakes superviseStreams, and rolesChanged wakes ownership.run.
	specChanged, rolesChanged chan struct{}

	camera  atomic.Pointer[cluster.Camera]
	history guarded[roleHistory]
}

// roleHistory is what a pipeline remembers of earlier views.
type roleHistory struct {
	// wasOwner is set once this node has been the owner, and wasStandby while its latest role is the standby.
	wasOwner, wasStandby bool
	// standbySince is when the view first showed the current standby.
	standbySince clock.Time
}

func newAssignment(id, nodeName string, now clock.Time) *assignment {
	a := &assignment{
		id: id, nodeName: nodeName, startedAt: now, specChanged: make(chan struct{}, 1), rolesChanged: make(chan struct{}, 1),
	}
	a.camera.Store(&cluster.Camera{})
	return a
}

func (a *assignment) setCamera(camera cluster.Camera, now clock.Time) {
	previous := a.getCamera()
	a.history.update(func(history *roleHistory) {
		if camera.Standby != previous.Standby {
			history.standbySince = now
		}
		a.camera.Store(&camera)
		if a.isOwner() || a.isStandby() {
			history.wasOwner, history.wasStandby = history.wasOwner || a.isOwner(), !a.isOwner()
		}
	})
	concurrency.SendSignal(a.specChanged)
	concurrency.SendSignal(a.rolesChanged)
}

// setLastMove is for a camera that left the view before its move showed.
func (a *assignment) setLastMove(move cluster.Move) {
	if known := a.getCamera(); known.LastMove != move {
		updated := *known
		updated.LastMove = move
		a.camera.CompareAndSwap(known, &updated)
	}
}

// getCamera returns an immutable value. The pointer changes with each update.
func (a *assignment) getCamera() *cluster.Camera { return a.camera.Load() }
func (a *assignment) getHistory() roleHistory    { return a.history.load() }

func (a *assignment) getRefreshMode() cluster.RefreshMode { return a.getCamera().GetRefreshMode() }

func (a *assignment) isOwner() bool     { return a.getCamera().Owner == a.nodeName }
func (a *assignment) isStandby() bool   { return a.getCamera().Standby == a.nodeName }
func (a *assignment) isCandidate() bool { return a.getCamera().Candidate == a.nodeName }
func (a *assignment) isAssigned() bool  { return isAssignedTo(a.getCamera(), a.nodeName) }

func isAssignedTo(camera *cluster.Camera, name string) bool {
	return camera.Owner == name || camera.Standby == name || camera.Candidate == name
}

// findPredecessor returns the other node that may still be writing the camera's log.
func (a *assignment) findPredecessor() (name string, found bool) {
	return a.getCamera().FindPredecessor(a.nodeName)
}

// mustStoreFrom reports whether this node has a role, or its successor awaits the segment that starts at start. That includes
// the one with the successor's first keyframe, which two sessions time differently.
func (a *assignment) mustStoreFrom(start clock.Time) bool {
	move, hasMoved := a.getLostMove()
	return a.isAssigned() || hasMoved && start.Sub(move.FirstKeyframe) < cluster.MaxTimelyDelay
}

// getLostMove returns the move by which this pipeline lost the camera, if it has not had it since.
func (a *assignment) getLostMove() (cluster.Move, bool) {
	camera := a.getCamera()
	move := camera.LastMove
	return move, move.From == a.nodeName && move.Time > a.startedAt && camera.Owner != a.nodeName
}
