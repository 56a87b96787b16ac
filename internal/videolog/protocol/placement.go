package protocol

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/graylist"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	hedgeDelay = 250 * time.Millisecond
	// Each appended segment earns hedgeRatio hedges. The bucket holds one hedge for every two cameras.
	hedgeRatio    = 0.1
	minHedgeBurst = 8
)

// write is one copy of an entry on one member: queued, in flight or durable.
type write struct {
	entry       *entry
	member      *member
	generation  uint64 // of the connection
	queuedAt    time.Duration
	isForwarded bool
	isDurable   bool
	isCancelled bool
}

func (w *write) isObsolete() bool {
	return w.isCancelled || w.generation != w.member.connection.generation
}

func (w *write) buildRequest() Request {
	request := w.member.buildRequest(KindWrite)
	request.Digest, request.StoredChecksum = w.entry.proof.Digest, w.entry.proof.StoredChecksum
	request.Provenance = w.entry.Provenance
	if w.member.writer.options.Import {
		request.Kind = KindCopy
	}
	request.Segment = w.entry.Segment
	request.Segment.Body.Retain()
	return request
}

func (w *write) applyResponse(response Response) {
	if !w.member.isCurrent() {
		return
	}
	w.isDurable = response.Status == StatusOK
	w.isCancelled = w.isCancelled || !w.isDurable
	if !w.isDurable {
		w.entry.recordRefusal(w.member, response.OldestEvictable)
	}
	w.member.applyStatus(response.Status)
	w.member.writer.advance()
}

func (e *entry) cancelWrites() {
	for _, w := range e.writes {
		w.isCancelled = true
	}
	e.writes, e.refusals = nil, nil
}

// countDurableDomains returns the number of copies that count toward the write quorum.
func (e *entry) countDurableDomains() int {
	e.writes = slices.DeleteFunc(e.writes, (*write).isObsolete)
	return e.collectDomains(func(w *write) bool { return w.isDurable }).getCount()
}

func (e *entry) collectDomains(isIncluded func(*write) bool) (domains domainSet) {
	for _, w := range e.writes {
		if isIncluded(w) {
			domains |= w.member.domainBit
		}
	}
	return domains
}

// isViable reports whether the write is durable or on a connection that is not graylisted.
func (w *write) isViable() bool { return w.isDurable || !w.member.connection.health.IsGraylisted() }

// isTimely reports whether the write is durable, or viable and younger than hedgeDelay.
func (w *write) isTimely() bool {
	return w.isDurable || w.isViable() && w.member.connection.sender.runtime.GetUptime()-w.queuedAt < hedgeDelay
}

func (e *entry) listMachines() []string {
	machines := make([]string, 0, cluster.WriteCopyCount)
	for _, w := range e.writes {
		if w.isDurable {
			machines = append(machines, w.member.machine)
		}
	}
	return machines
}

func (s *Sender) earnHedgeTokens() {
	s.hedgeTokens = min(s.hedgeTokens+hedgeRatio, max(minHedgeBurst, float64(len(s.writers))/2))
}

// isBackground reports whether the writer imports on a node that has lost all its cameras. Its own link is then the
// likely bottleneck, and every redundant copy delays the other imports.
func (w *Writer) isBackground() bool { return w.options.Import && len(w.sender.writersByCamera) == 0 }

// placeCopies queues the further writes that e needs.
func (w *Writer) placeCopies(e *entry) {
	w.cancelOverdueForwards(e)
	if e.countDurableDomains() >= w.sender.copyCount {
		return
	}
	isNew := len(e.writes) == 0
	for {
		candidate := w.selectMember(e)
		if candidate == nil || !w.admitCopy(e, candidate) || !w.queueWrite(e, candidate) {
			break
		}
	}
	if isNew && !w.isBackground() {
		w.probeGraylistedMembers(e)
	}
}

// admitCopy decides whether e is also written to m, and charges the hedge budget.
func (w *Writer) admitCopy(e *entry, m *member) bool {
	s, copyCount, candidate := w.sender, w.sender.copyCount, m.connection
	if w.isForwarding() && e.findHolder() == nil {
		copyCount = 1 // The second copy waits for its source.
	}
	if domains := e.collectDomains(func(*write) bool { return true }); domains.getCount() < copyCount &&
		domains&m.domainBit == 0 {
		return true
	}
	var longestWait time.Duration
	for _, write := range e.writes {
		if !write.isDurable {
			longestWait = max(longestWait, s.runtime.GetUptime()-write.queuedAt, write.member.connection.health.GetOldestAge())
			if delay := write.member.connection.estimateDelay(); delay == silentDelay {
				longestWait = max(longestWait, delay)
			}
		}
	}
	viableCount, timelyCount := e.collectDomains((*write).isViable).getCount(),
		e.collectDomains((*write).isTimely).getCount()
	switch {
	case timelyCount >= copyCount || graylist.ScaleBySlowFactor(candidate.estimateDelay()) > longestWait:
		return false
	case w.isBackground() && longestWait <= writeLimits.MaxSlowAge:
		return false
	case viableCount < copyCount && (!candidate.health.IsGraylisted() || longestWait > writeLimits.MaxSlowAge):
		return true // leaving a graylisted node is exempt from the budget
	case s.config.DisableHedging || s.isShortOfCPU || s.hedgeTokens < 1 || candidate.health.IsGraylisted():
		return false
	}
	s.hedgeTokens--
	s.counters.Hedges++
	return true
}

// selectMember returns the first healthy member that can take e, or else the fastest of the others. It
// skips the domains in which e has a timely write.
func (w *Writer) selectMember(e *entry) (selected *member) {
	now := w.sender.runtime.GetUptime()
	timelyDomains := e.collectDomains((*write).isTimely)
	for _, m := range w.members {
		switch {
		case !m.canTake(e) || timelyDomains&m.domainBit != 0:
		case !m.connection.health.IsGraylisted() && !m.isOnSlowMachine() && now >= m.failedAt+m.backoff:
			return m
		case selected == nil ||
			m.backoff+m.connection.estimateDelay() < selected.backoff+selected.connection.estimateDelay():
			selected = m
		}
	}
	return selected
}

func (m *member) canTake(e *entry) bool {
	return m.connection.isReachable() &&
		m.writer.sender.runtime.GetUptime() >= m.failedAt+min(m.backoff, retryInterval) &&
		!e.hasWriteOn(m.machine) && !m.wouldEvictOutOfOrder(e)
}

func (w *Writer) probeGraylistedMembers(e *entry) {
	for _, m := range w.members {
		if m.connection.isProbeDue() && !m.isOnSlowMachine() && m.canTake(e) && w.queueWrite(e, m) {
			m.connection.health.RecordProbe()
			w.sender.counters.Probes++
		}
	}
}

func (w *Writer) queueWrite(e *entry, m *member) bool {
	queued := &write{entry: e, member: m, generation: m.connection.generation, queuedAt: w.sender.runtime.GetUptime()}
	if holder := e.findHolder(); holder != nil && w.isForwarding() {
		m.connection.sendForward(queued, holder.connection.node)
	} else if !m.connection.queue.TryPush(w.getFlowKey(), queued, int64(e.Size)+1) {
		return false
	}
	e.writes = append(e.writes, queued)
	m.connection.dispatchWrites()
	return true
}
