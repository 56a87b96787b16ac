package placement

import (
	"cmp"
	"slices"
)

// groupIndex keeps the groups that are usable in one topology in order, which each new coded epoch needs and changes little.
type groupIndex struct {
	topology *Topology
	byKey    map[groupKey]*sizedGroup
	usable   []*sizedGroup
	// listBuffer is reused by Load.listGroups.
	listBuffer []groupKey
}

type sizedGroup struct {
	groupKey
	bytes int64 // zero once the group has no epoch
}

func newGroupIndex(topology *Topology, groupBytes map[groupKey]int64) *groupIndex {
	index := &groupIndex{topology: topology, byKey: make(map[groupKey]*sizedGroup, len(groupBytes))}
	for key, bytes := range groupBytes {
		index.setBytes(key, bytes)
	}
	slices.SortFunc(index.usable, compareGroups)
	return index
}

// setBytes has no effect on a nil index.
func (x *groupIndex) setBytes(key groupKey, bytes int64) {
	if x == nil {
		return
	}
	group := x.byKey[key]
	if group == nil {
		group = &sizedGroup{groupKey: key}
		x.byKey[key] = group
		if encoder, partner := x.topology.FindNode(key.encoder), x.topology.FindNode(key.partner); x.topology.canTakeShards(encoder) &&
			x.topology.canTakeShards(partner) && x.topology.code.canPairRows(encoder, partner) {
			x.usable = append(x.usable, group)
		}
	}
	group.bytes = bytes
}

// listUsable returns the largest first. An insertion sort is linear when few sizes have changed.
func (x *groupIndex) listUsable() []*sizedGroup {
	for end := 1; end < len(x.usable); end++ {
		for index := end; index > 0 && compareGroups(x.usable[index], x.usable[index-1]) < 0; index-- {
			x.usable[index], x.usable[index-1] = x.usable[index-1], x.usable[index]
		}
	}
	return x.usable
}

func compareGroups(a, b *sizedGroup) int {
	if a.bytes != b.bytes {
		return cmp.Compare(b.bytes, a.bytes)
	} else if a.encoder != b.encoder {
		return cmp.Compare(a.encoder, b.encoder)
	}
	return cmp.Compare(a.partner, b.partner)
}
