package cluster

import (
	"iter"
	"slices"
)

// Format versions number the disk and wire formats that a build reads. A node writes a format only once every node that
// needs it reads it. A gate names a numbered version, so that raising FormatVersion does not move it.
const (
	// FormatVersion1 adds the segment header with a time error, the event group, epoch pages and hold entries.
	FormatVersion1 = 1
	// FormatVersion2 adds the fields whose comments name it. An earlier leader drops them when it rewrites an object.
	FormatVersion2 = 2
	// FormatVersion is that of this build.
	FormatVersion = FormatVersion2
)

// ListOutdatedNodes returns the sorted names of the nodes below version that have one of roles, or any role if roles is
// empty. A node that is down counts, since it can return. A removed node does not.
func ListOutdatedNodes(nodes iter.Seq[Node], version int, roles ...Role) (names []string) {
	for node := range nodes {
		if node.State != NodeRemoved && node.FormatVersion < version &&
			(len(roles) == 0 || slices.Contains(roles, node.Role)) {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	return names
}
