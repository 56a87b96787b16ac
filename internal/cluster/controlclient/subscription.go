package controlclient

import (
	"maps"
	"slices"
	"sync"

	"github.com/faircam/faircam/internal/base/concurrency"
)

// Changes lists what changed in the view since the previous call of TakeChanges.
type Changes struct {
	// CameraIDs were added, changed or dropped from the view. Read each with GetCamera.
	CameraIDs []string
	Nodes     bool // a node or the subset changed
	Documents bool
	Settings  bool
}

// Subscription coalesces changes of the view. A slow subscriber blocks nobody and misses nothing.
type Subscription struct {
	view  *view
	ready chan struct{}

	mutex     sync.Mutex
	cameraIDs map[string]struct{}
	pending   Changes
}

// Subscribe returns a subscription that is ready at once with the whole view as its first Changes.
func (v *view) Subscribe() *Subscription {
	s := &Subscription{view: v, ready: make(chan struct{}, 1), cameraIDs: map[string]struct{}{}}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.subscriptions[s] = struct{}{}
	s.addChanges(Changes{
		CameraIDs: slices.Collect(maps.Keys(v.cameras)), Nodes: true, Documents: true, Settings: true,
	})
	return s
}

// Ready receives a value when there are changes to take.
func (s *Subscription) Ready() <-chan struct{} { return s.ready }

// TakeChanges returns the accumulated changes and clears them.
func (s *Subscription) TakeChanges() Changes {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changes := s.pending
	changes.CameraIDs = slices.Sorted(maps.Keys(s.cameraIDs))
	s.pending, s.cameraIDs = Changes{}, map[string]struct{}{}
	return changes
}

// Close ends the subscription.
func (s *Subscription) Close() {
	s.view.mutex.Lock()
	defer s.view.mutex.Unlock()
	delete(s.view.subscriptions, s)
}

func (s *Subscription) addChanges(changes Changes) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range changes.CameraIDs {
		s.cameraIDs[id] = struct{}{}
	}
	s.pending.Nodes = s.pending.Nodes || changes.Nodes
	s.pending.Documents = s.pending.Documents || changes.Documents
	s.pending.Settings = s.pending.Settings || changes.Settings
	concurrency.SendSignal(s.ready)
}
