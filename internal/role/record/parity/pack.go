package parity

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// Group is what the segments of a stripe have in common.
type Group struct {
	WindowEnd    clock.Time
	OwnRetention time.Duration
	// RowHolders has the encoder and the second parity node of the segments' epochs.
	RowHolders  [RowCount]string
	ColumnCount int
}

// holding is the segments that one node contributes to a stripe.
type holding struct {
	holder  *Node
	entries []Entry
	bytes   int64
}

// Pack forms a stripe from those of a journal's entries that are acknowledged and that another machine has in a data
// volume. It returns nil if a row has no holder, or if the rows would take no less space than the journal copies.
func (s *Survey) Pack(group Group, journal []Entry) *Manifest {
	columnCount, shards := min(group.ColumnCount, MaxColumnCount), newAssignment(s.Required)
	for row, name := range group.RowHolders {
		if node := s.findNode(name); node == nil || !node.isStaying() || shards.assignFirst([]*Node{node}, columnCount+row) == nil {
			return nil
		}
	}
	columns, sizes, order := make([][]Entry, columnCount), make([]int64, columnCount), make([]int, columnCount)
	for column := range order {
		order[column] = column
	}
	for _, next := range s.listHoldings(group, journal, shards) {
		slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(sizes[a], sizes[b]) })
		for _, column := range order {
			if shards.assignFirst([]*Node{next.holder}, column) != nil {
				columns[column], sizes[column] = append(columns[column], next.entries...), sizes[column]+next.bytes
				break
			}
		}
	}
	columns = slices.DeleteFunc(columns, func(column []Entry) bool { return len(column) == 0 })
	if len(columns) <= RowCount {
		return nil
	}
	// Where only one column is left, the rows take twice the space of its second copy.
	slices.Sort(sizes)
	var dataBytes int64
	for column, entries := range columns {
		var size int64
		for index, entry := range entries {
			if size+int64(entry.StoredSize)/2 > sizes[columnCount-2] && index > 0 {
				columns[column] = entries[:index]
				break
			}
			size += int64(entry.StoredSize)
		}
		dataBytes += size
	}
	m := newManifest(Stripe{WindowEnd: group.WindowEnd, OwnRetention: group.OwnRetention, FirstRowHolders: group.RowHolders}, columns)
	if RowCount*m.RowBytes >= dataBytes {
		return nil
	}
	m.ID = computeStripeID(m.Encode())
	return m
}

// listHoldings gives each usable entry to its first holder that rows allows, and returns the largest holding first.
func (s *Survey) listHoldings(group Group, journal []Entry, rows *assignment) []*holding {
	journal = slices.SortedFunc(slices.Values(journal), func(a, b Entry) int {
		return cmp.Or(a.getEpochID().compare(b.getEpochID()), cmp.Compare(a.Sequence, b.Sequence))
	})
	holdings := map[string]*holding{}
	var members []*Node
	for index, entry := range journal {
		id := entry.getEpochID()
		if index == 0 || journal[index-1].getEpochID() != id {
			members = s.listMembers(id)
		} else if journal[index-1].Sequence == entry.Sequence {
			continue
		}
		position := slices.IndexFunc(members, func(member *Node) bool {
			return member.isStaying() && rows.canAssign(member, 0) && containsSequence(member.Data[id], entry.Sequence)
		})
		if position < 0 || entry.Sequence > s.Epochs[id].Acknowledged || entry.End > group.WindowEnd || entry.StoredSize == 0 {
			continue
		}
		entry.FirstHolder = members[position].Name
		if holdings[entry.FirstHolder] == nil {
			holdings[entry.FirstHolder] = &holding{holder: members[position]}
		}
		held := holdings[entry.FirstHolder]
		held.entries, held.bytes = append(held.entries, entry), held.bytes+int64(entry.StoredSize)
	}
	return slices.SortedFunc(maps.Values(holdings), func(a, b *holding) int {
		return cmp.Or(cmp.Compare(b.bytes, a.bytes), cmp.Compare(a.holder.Name, b.holder.Name))
	})
}
