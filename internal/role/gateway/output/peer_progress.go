package output

import (
	"maps"
	"time"

	"github.com/faircam/faircam/internal/eventlog/feed"
)

// maxPeerProgressAge is ample for a gateway that returns from a pause or partition to pass its backlog.
const maxPeerProgressAge = time.Minute

func (s *Service) setOwnProgress(name string, current progress) {
	s.mergeProgress(name, current)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ownProgress[name] = current
}

func (s *Service) copyOwnProgress() map[string]progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.ownProgress)
}

func (s *Service) mergePeerProgress(reported map[string]progress) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, current := range reported {
		if current.UpdatedAt >= s.peerProgress[name].UpdatedAt {
			s.peerProgress[name] = current
		}
	}
}

// isDeliveredByPeer reports whether a gateway that has just stood in for this one has finished delivery. Repeating all
// that it sent would delay new alerts.
func (s *Service) isDeliveredByPeer(stored *definition, delivery feed.Delivery) bool {
	s.mutex.Lock()
	peer := s.peerProgress[stored.Name]
	s.mutex.Unlock()
	return peer.OutputID == stored.ID && !peer.MayHaveRetries &&
		peer.SpecVersion != nil && *peer.SpecVersion == stored.SpecVersion &&
		s.options.Clock.Now().Sub(peer.UpdatedAt).Abs() < maxPeerProgressAge && s.options.Feed.HasPassed(peer.Cursor, delivery)
}
