package planner

import "github.com/faircam/faircam/internal/cluster"

// FollowCamera is SetCamera for a State that has no nodes yet and does not plan, so that an election finds it complete.
// A nil stored forgets the camera. Once SetNode has added the nodes, the State plans as one that got each camera once.
func (s *State) FollowCamera(id string, stored *cluster.Camera) {
	if c := s.cameras[id]; c != nil {
		s.setTrial(c, nil) // Only the leader knows whether a trial that the standby has won continues.
	}
	if stored == nil {
		stored = &cluster.Camera{ID: id, RemovedAt: 1}
	}
	s.SetCamera(stored)
}
