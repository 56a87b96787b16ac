package planner

import (
	"slices"
	"time"
)

// maxStandbySilence outlasts the trial that replaces a standby, and the setup of a session.
const maxStandbySilence = 10 * time.Second

// ListSilentStandbys returns the sorted IDs of the critical cameras that their owners receive in time, and that the named node,
// their standby, has not received for maxStandbySilence.
func (s *State) ListSilentStandbys(name string) (cameraIDs []string) {
	n := s.nodesByName[name]
	if n == nil {
		return nil
	}
	for c, session := range n.sessions {
		if c.standby == n && session.ReceiveDelay > maxStandbySilence && c.owner.isAlive() && !isReceiveLate(c.owner.sessions[c]) {
			cameraIDs = append(cameraIDs, c.id)
		}
	}
	slices.Sort(cameraIDs)
	return cameraIDs
}
