package planner

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

// returnUntestedCameras offers each camera that moved without a won trial back to its former owner, until one of them
// receives it. A firewall looks like a limit of sessions or an outage of the camera until that move has been tried.
func (s *State) returnUntestedCameras() {
	s.untestedCameras = slices.DeleteFunc(s.untestedCameras, func(c *camera) bool {
		former := c.untestedFrom
		switch {
		case former == nil || s.cameras[c.id] != c:
			return true
		case s.now.Sub(c.movedAt) < trialTimeout || !c.owner.isAlive():
		case !isReceiveLate(c.owner.sessions[c]):
			c.untestedFrom = nil
		case c.trial == nil && !c.returnBackoff.isActive(s.now) && former.rank != rankUnusable &&
			!c.owner.sessions[c].IsConnected:
			s.startTrial(c, &trial{node: former, purpose: purposeReturn})
		}
		return c.untestedFrom == nil
	})
}

// CountUntestedMoves returns the number of cameras that have left the named node and may be about to return.
func (s *State) CountUntestedMoves(name string) (count int) {
	for _, c := range s.untestedCameras {
		if c.untestedFrom.getName() == name && s.cameras[c.id] == c &&
			(s.now.Sub(c.movedAt) < trialTimeout || c.trial != nil && c.trial.purpose == purposeReturn) {
			count++
		}
	}
	return count
}

// commitUntestedMove is commitTrial for a candidate that has not received the camera.
func (s *State) commitUntestedMove(c *camera, move cluster.Move) {
	former, isListed := c.owner, slices.Contains(s.untestedCameras, c)
	s.commitTrial(c, move)
	c.untestedFrom, c.returnBackoff = former, retryBackoff{}
	if !isListed {
		s.untestedCameras = append(s.untestedCameras, c)
	}
}
