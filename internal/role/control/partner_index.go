package control

import (
	"maps"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

// partnerIndex counts, for some decommissioning record nodes, the epochs that each shares with each other node.
type partnerIndex map[string]map[string]int

// replaceCamera accounts for a change from previous to next. Either may be nil.
func (i partnerIndex) replaceCamera(previous, next *cluster.Camera) {
	i.addCamera(previous, -1)
	i.addCamera(next, 1)
}

func (i partnerIndex) addCamera(camera *cluster.Camera, sign int) {
	if camera == nil || len(i) == 0 {
		return
	}
	for index := range camera.Epochs {
		nodeset := camera.Epochs[index].Nodeset
		for _, member := range nodeset {
			if counts := i[member]; counts != nil {
				for _, partner := range nodeset {
					if counts[partner] += sign; counts[partner] == 0 || partner == member {
						delete(counts, partner)
					}
				}
			}
		}
	}
}

// listPartners returns the other members of the nodesets that include a decommissioning record node. Every status asks
// for each such node, so only the first call after a new decommission visits the epochs.
func (s *stateStore) listPartners(name string) []string {
	if s.partners[name] == nil {
		s.partners = partnerIndex{name: {}}
		for _, node := range s.getLayout().ListNodes(cluster.RoleRecord) {
			if node.State == cluster.NodeDecommissioning {
				s.partners[node.Name] = map[string]int{}
			}
		}
		for _, camera := range s.cameras {
			s.partners.addCamera(camera, 1)
		}
	}
	return slices.Sorted(maps.Keys(s.partners[name]))
}
