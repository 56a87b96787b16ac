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

const (
	// A column is ordered by time in steps of sliceDuration, so that a range of all columns is a range of the journal, which
	// a disk reads sequentially. Within a step it is ordered by camera, so that a lost camera's bytes are contiguous.
	sliceDuration = 16 * time.Second
	// A window gets up to maxStripesPerWindow stripes, if each further one saves minSavedShare of its video.
	maxStripesPerWindow = 3
	minSavedShare       = 0.02
)

// Pack forms stripes from those of a journal's entries that are acknowledged and that another machine has in a data
// volume. It returns none if a row has no holder, or if the rows would take no less space than the journal copies.
func (s *Survey) Pack(group Group, journal []Entry) (best []*Manifest) {
	totalBytes := sumStoredBytes(journal)
	bestBytes, leastBytes := totalBytes, RowCount*totalBytes/int64(max(group.ColumnCount, 1))
	minSavedBytes := int64(minSavedShare * float64(totalBytes))
	for count := 1; count <= maxStripesPerWindow && bestBytes-leastBytes > minSavedBytes; count++ {
		manifests, costBytes := s.packStripes(group, journal, count), totalBytes
		for _, m := range manifests {
			costBytes += RowCount*m.RowBytes - m.SumDataBytes()
		}
		if costBytes < bestBytes-minSavedBytes {
			best, bestBytes = manifests, costBytes
		}
	}
	for _, m := range best {
		m.ID = computeStripeID(m.Encode())
	}
	return best
}

// packStripes divides the journal into count stripes of about equal size. A machine serves one column of a stripe, so twelve
// equal machines fill ten columns only if they take turns in sharing one.
func (s *Survey) packStripes(group Group, journal []Entry, count int) (manifests []*Manifest) {
	for ; count > 0; count-- {
		columns := s.assignColumns(group, journal)
		if len(columns) <= RowCount {
			break
		}
		sizes, totalBytes := make([]int64, len(columns)), int64(0)
		for column, entries := range columns {
			sizes[column] = sumStoredBytes(entries)
			totalBytes += sizes[column]
		}
		slices.Sort(sizes)
		rowBytes := sizes[len(sizes)-2] // Where only one column is left, the rows take twice the space of its second copy.
		if count > 1 {
			rowBytes = totalBytes / int64(len(columns)*count)
		}
		m := cutColumns(group, columns, rowBytes)
		if RowCount*m.RowBytes >= m.SumDataBytes() {
			break
		}
		if manifests = append(manifests, m); count > 1 {
			journal = slices.DeleteFunc(slices.Clone(journal), func(entry Entry) bool { return m.FindEntry(entry.getEpochID(), entry.Sequence) != nil })
		}
	}
	return manifests
}

func sumStoredBytes(entries []Entry) (total int64) {
	for index := range entries {
		total += int64(entries[index].StoredSize)
	}
	return total
}

// cutColumns returns the stripe of about the oldest rowBytes of each column.
func cutColumns(group Group, columns [][]Entry, rowBytes int64) *Manifest {
	getSlice := func(entry *Entry) clock.Time { return (entry.End - 1) / clock.Time(sliceDuration) }
	for column, entries := range columns {
		slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.End, b.End) })
		var size int64
		for index, entry := range entries {
			if size+int64(entry.StoredSize)/2 > rowBytes && index > 0 {
				columns[column] = entries[:index]
				break
			}
			size += int64(entry.StoredSize)
		}
		slices.SortFunc(columns[column], func(a, b Entry) int { return cmp.Or(cmp.Compare(getSlice(&a), getSlice(&b)), compareEntries(&a, &b)) })
	}
	return newManifest(Stripe{WindowEnd: group.WindowEnd, OwnRetention: group.OwnRetention, FirstRowHolders: group.RowHolders}, columns)
}

// assignColumns gives each machine's entries to the shortest column that can take them, and omits the empty columns.
func (s *Survey) assignColumns(group Group, journal []Entry) [][]Entry {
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
	return slices.DeleteFunc(columns, func(column []Entry) bool { return len(column) == 0 })
}

// listHoldings gives each usable entry to its first holder that rows allows, and returns the largest holding first.
func (s *Survey) listHoldings(group Group, journal []Entry, rows *assignment) []*holding {
	journal = slices.SortedFunc(slices.Values(journal), func(a, b Entry) int { return compareEntries(&a, &b) })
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
