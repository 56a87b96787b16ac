package protocol

import (
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
)

// A full node refuses a segment, and evicts its oldest video if that segment is offered again. So the writer decides
// where video is evicted. It repeats the offer only to the members with the oldest video, and only to as many as the
// segment needs after the members that may have space.

// recordRefusal stores the Response.OldestEvictable of a failed write.
func (e *entry) recordRefusal(m *member, oldestEvictable clock.Time) {
	if e.refusals == nil {
		e.refusals = map[*member]clock.Time{}
	}
	e.refusals[m] = oldestEvictable
}

// wouldEvictOutOfOrder reports whether m has refused e for lack of space, and other members can store e in free space
// or instead of older video. A member that is unreachable, has failed in another way or has a graylisted write in
// flight does not count, so the order never stops recording.
func (m *member) wouldEvictOutOfOrder(e *entry) bool {
	if e.refusals[m] == 0 {
		return false
	}
	preferred := e.collectDomains((*write).isViable)
	for _, other := range m.writer.members {
		oldestEvictable, hasRefused := e.refusals[other]
		if other.connection.isReachable() && !e.hasWriteOn(other.machine) &&
			(!hasRefused || oldestEvictable != 0 && other.evictsBefore(m, e)) {
			preferred |= other.domainBit
		}
	}
	return preferred&m.domainBit != 0 || preferred.getCount() >= m.writer.sender.copyCount
}

func (e *entry) hasWriteOn(machine string) bool {
	return slices.ContainsFunc(e.writes, func(w *write) bool { return w.member.machine == machine })
}

// evictsBefore orders two members that have refused e for lack of space. The first two of a coded epoch go first whatever
// their video's age, because a segment on others keeps two copies, and so would keep a full cluster full.
func (m *member) evictsBefore(other *member, e *entry) bool {
	if w := m.writer; w.epoch.Parity != nil {
		return slices.Index(w.members, m) < slices.Index(w.members, other)
	}
	return e.refusals[m] < e.refusals[other]
}
