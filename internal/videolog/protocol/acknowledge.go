package protocol

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// commit describes an entry that, like all before it, has had enough durable copies. Every final
// seal includes it. It is acknowledged once a write quorum knows that, so that a BoundQuery finds it.
type commit struct {
	header      segment.Header
	machines    []string
	committedAt time.Duration
}

// commitEntries advances the watermark over the oldest entries that have enough durable copies.
func (w *Writer) commitEntries() {
	for _, e := range w.window {
		if e.commit != nil {
			continue
		}
		if e.countDurableDomains() < w.sender.copyCount {
			return
		}
		w.watermark = w.watermark.extendTo(e.Header)
		e.commit = &commit{e.Header, e.listMachines(), w.sender.runtime.GetUptime()}
		e.cancelWrites()
	}
}

func (w *Writer) hasCommittedEntry() bool { return len(w.window) > 0 && w.window[0].commit != nil }

// acknowledgeEntries commits entries, publishes the watermark and acknowledges what is published.
// An import needs no publication, because it is invisible until its seal.
func (w *Writer) acknowledgeEntries() {
	w.commitEntries()
	for w.hasCommittedEntry() {
		oldest := w.window[0].commit
		if !w.options.Import && w.countInformedDomains(oldest.header.Sequence) < cluster.WriteCopyCount {
			w.publishWatermark(oldest)
			return
		}
		w.acknowledgeOldestEntry()
	}
}

func (w *Writer) countInformedDomains(sequence uint64) int {
	var domains domainSet
	for _, m := range w.members {
		if m.publishedSequence >= sequence {
			domains |= m.domainBit
		}
	}
	return domains.getCount()
}

// publishWatermark announces the watermark to the holders of pending, or to all members when it is
// overdue, a holder has failed or announcements queue behind segments.
func (w *Writer) publishWatermark(pending *commit) {
	isHolder := func(m *member) bool { return slices.Contains(pending.machines, m.machine) }
	isHedged := w.sender.runtime.GetUptime()-pending.committedAt >= hedgeDelay || w.sender.IsSaturated() ||
		slices.ContainsFunc(w.members, func(m *member) bool { return isHolder(m) && !m.connection.isReachable() })
	for _, m := range w.members {
		isSelected := isHedged || isHolder(m)
		if !isSelected || m.isPublishing || m.publishedSequence >= pending.header.Sequence || !m.connection.isReachable() {
			continue
		}
		sequence := w.watermark.Sequence
		m.isPublishing = true
		m.sendAnnouncement(func(status Status) {
			m.isPublishing = false
			if status == StatusOK {
				m.publishedSequence = sequence
				w.advance()
			}
		})
	}
}

func (w *Writer) acknowledgeOldestEntry() {
	e := w.window[0]
	w.window = slices.Delete(w.window, 0, 1)
	w.windowBytes -= int(e.Size)
	w.acknowledged = w.acknowledged.extendTo(e.commit.header)
	w.acknowledgedEnd, w.lastLatency = e.End, w.sender.runtime.GetUptime()-e.appendedAt
	w.idleSince = w.sender.runtime.GetUptime()
	w.sender.counters.Acknowledged++
	if w.options.OnAcknowledge != nil {
		w.options.OnAcknowledge(e.commit.header, e.commit.machines)
	}
	e.Body.Release()
	e.Body = nil
	w.options.OnChange()
}
