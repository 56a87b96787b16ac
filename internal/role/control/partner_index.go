package control

import (
	"maps"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

// maxIndexedEpochs bounds one step of building a partnerIndex.
const maxIndexedEpochs = 200_000

// partnerIndex counts, for some decommissioning record nodes, the epochs that each shares with each other node. Every status
// asks for each such node, so the epochs are visited only after a new decommission. The zero value is empty.
type partnerIndex struct {
	counts map[string]map[string]int
	// pendingIDs has the cameras that counts lacks.
	pendingIDs map[string]struct{}
}

// replaceCamera accounts for a change from previous to next. Either may be nil.
func (i *partnerIndex) replaceCamera(id string, previous, next *cluster.Camera) {
	if _, isPending := i.pendingIDs[id]; !isPending && len(i.counts) > 0 {
		i.addCamera(previous, -1)
		i.addCamera(next, 1)
	}
}

func (i *partnerIndex) addCamera(camera *cluster.Camera, sign int) (epochCount int) {
	if camera == nil {
		return 0
	}
	for index := range camera.Epochs {
		nodeset := camera.Epochs[index].Nodeset
		for _, member := range nodeset {
			if counts := i.counts[member]; counts != nil {
				for _, partner := range nodeset {
					if counts[partner] += sign; counts[partner] == 0 || partner == member {
						delete(counts, partner)
					}
				}
			}
		}
	}
	return len(camera.Epochs)
}

func (s *stateStore) extendPartnerIndex() {
	epochCount := 0
	for id := range s.partners.pendingIDs {
		delete(s.partners.pendingIDs, id)
		if epochCount += s.partners.addCamera(s.cameras[id], 1); epochCount >= maxIndexedEpochs {
			return
		}
	}
}

// listPartners returns the other members of the nodesets that include a decommissioning record node. They are unknown until
// extendPartnerIndex has visited every camera.
func (s *stateStore) listPartners(name string) (partners []string, isKnown bool) {
	if s.partners.counts[name] == nil {
		s.partners = partnerIndex{counts: map[string]map[string]int{name: {}}, pendingIDs: make(map[string]struct{}, len(s.cameras))}
		for _, node := range s.getLayout().ListNodes(cluster.RoleRecord) {
			if node.State == cluster.NodeDecommissioning {
				s.partners.counts[node.Name] = map[string]int{}
			}
		}
		for id := range s.cameras {
			s.partners.pendingIDs[id] = struct{}{}
		}
		s.extendPartnerIndex()
	}
	return slices.Sorted(maps.Keys(s.partners.counts[name])), len(s.partners.pendingIDs) == 0
}
