package protocol

import (
	"math/bits"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// failureBackoff has no jitter, which keeps the protocol deterministic.
var failureBackoff = backoff.ExponentialBackOff{
	InitialInterval: retryInterval, MaxInterval: 4 * time.Second, Multiplier: 2,
}

// domainSet is a bit set of an epoch's domain indexes.
type domainSet uint64

func (d domainSet) getCount() int { return bits.OnesCount64(uint64(d)) }

// member is a writer's state for one node of its nodeset.
type member struct {
	writer     *Writer
	connection *connection
	machine    string
	// domainBit has the bit of the member's Epoch.GetDomainIndex set.
	domainBit domainSet
	// declaredBytesPerSecond is zero for a spare and for an import.
	declaredBytesPerSecond int64

	// After a failed request the member is unusable for retryInterval and a last resort for backoff.
	failedAt, backoff time.Duration
	backoffPolicy     backoff.ExponentialBackOff

	// announcedGeneration is the connection generation in which the replica last accepted the epoch, and
	// unfencedGeneration the one for which Request.Unfenced has been proved.
	announcedGeneration, unfencedGeneration uint64
	isAnnouncing, isProving                 bool
	nextAnnouncement                        time.Duration

	// publishedSequence is the highest watermark that the replica has confirmed.
	publishedSequence uint64
	isPublishing      bool
}

// enterEpoch starts writing to epoch.
func (w *Writer) enterEpoch(epoch cluster.Epoch) {
	w.state, w.epoch, w.watermark, w.acknowledged = stateActive, epoch, Watermark{}, Watermark{}
	w.enteredAt = w.sender.runtime.GetUptime()
	names := slices.Clone(epoch.Nodeset)
	if len(names) > cluster.WriteCopyCount {
		// The first two are the steady pair. Rotating the others by camera spreads the load that
		// leaves a slow node.
		spares := names[cluster.WriteCopyCount:]
		offset := int(segment.ComputeChecksum([]byte(w.camera))>>8) % len(spares)
		copy(spares, slices.Concat(spares[offset:], spares[:offset]))
		if epoch.Parity != nil && slices.Contains(spares, epoch.Parity.Partner) { // A copy beside a row cannot be coded.
			partner := epoch.Parity.Partner
			copy(spares, append(slices.DeleteFunc(slices.Clone(spares), func(name string) bool { return name == partner }), partner))
		}
	}
	camera, _ := w.sender.runtime.GetCamera(w.camera)
	flow := buildFlowConfig(camera.Spec.BitrateMbps)
	for index, name := range names {
		m := &member{writer: w, connection: w.sender.getConnection(name), machine: GetMachine(w.sender.runtime, name)}
		m.domainBit, m.backoffPolicy = 1<<epoch.GetDomainIndex(name), failureBackoff
		if index < cluster.WriteCopyCount && !w.options.Import {
			m.declaredBytesPerSecond = int64(camera.Spec.BitrateMbps * 1e6 / 8)
		}
		m.connection.declaredBytesPerSecond += m.declaredBytesPerSecond
		m.connection.memberCount++
		m.connection.queue.Configure(w.getFlowKey(), flow)
		w.members = append(w.members, m)
	}
	w.options.OnChange()
}

// leaveEpoch abandons all writes, so that nothing more is acknowledged in the current epoch.
func (w *Writer) leaveEpoch() {
	for _, e := range w.window {
		w.resetEntry(e)
	}
	for _, m := range w.members {
		m.connection.declaredBytesPerSecond -= m.declaredBytesPerSecond
		m.connection.memberCount--
		m.connection.queue.Remove(w.getFlowKey())
	}
	w.members = nil
}

// getFlowKey returns the writer's key in the connection schedulers. No camera ID contains a NUL byte.
func (w *Writer) getFlowKey() string {
	if w.options.Import {
		return w.camera + "\x00" + segment.FormatID(w.epoch.Number, 0)
	}
	return w.camera
}

func (m *member) isCurrent() bool { return slices.Contains(m.writer.members, m) }

func (m *member) buildRequest(kind Kind) Request {
	return Request{
		Kind: kind, Camera: m.writer.camera, Epoch: m.writer.epoch.Number, Watermark: m.writer.watermark,
		Incarnation: m.connection.incarnation, Unfenced: m.unfencedGeneration == m.connection.generation,
	}
}

// applyStatus accounts for the answer to a write or an announcement.
func (m *member) applyStatus(status Status) {
	switch status {
	case StatusOK:
		m.announcedGeneration, m.backoff = m.connection.generation, 0
		m.backoffPolicy.Reset()
	case StatusFenced:
		m.writer.stop(ErrFenced)
	case StatusFormerSource:
		m.writer.abandonFormerSource()
	default:
		m.failedAt = m.writer.sender.runtime.GetUptime()
		m.backoff = m.backoffPolicy.NextBackOff()
	}
}

// announceEpoch gives the watermark to each incarnation of each member, which reconciles a replica
// that has restarted: it knows from then on which of its earlier copies can still count.
func (w *Writer) announceEpoch() {
	for _, m := range w.members {
		if w.options.Import || m.announcedGeneration == m.connection.generation || m.isAnnouncing ||
			!m.connection.isReachable() || w.sender.runtime.GetUptime() < m.nextAnnouncement {
			continue
		}
		m.isAnnouncing = true
		m.sendAnnouncement(func(status Status) {
			m.isAnnouncing, m.nextAnnouncement = false, w.sender.runtime.GetUptime()+m.backoff
			if status == StatusUnknownFences {
				m.proveUnfenced()
			}
		})
	}
}

func (m *member) sendAnnouncement(done func(Status)) {
	generation := m.connection.generation
	m.writer.sender.runtime.Call(m.connection.node, m.buildRequest(KindAnnounce), func(response Response) {
		if !m.connection.acceptResponse(generation, response) || !m.isCurrent() {
			done(StatusUnavailable)
			return
		}
		m.applyStatus(response.Status)
		done(response.Status)
	})
}

// proveUnfenced lets a restarted replica accept writes while control is unreachable. A takeover
// leaves no write quorum unfenced, and no member of a nodeset of two. If more than that accept the
// epoch after the restart, no takeover had completed its fence before it.
func (m *member) proveUnfenced() {
	if m.isProving {
		return
	}
	generation, pendingCount := m.connection.generation, 0
	var acceptingDomains domainSet
	requiredCount := min(cluster.WriteCopyCount, len(m.writer.members)-1)
	for _, other := range m.writer.members {
		if other == m || !other.connection.isReachable() {
			continue
		}
		m.isProving = true
		pendingCount++
		other.sendAnnouncement(func(status Status) {
			pendingCount--
			m.isProving = pendingCount > 0
			if status == StatusOK {
				acceptingDomains |= other.domainBit
				if acceptingDomains.getCount() >= requiredCount && m.unfencedGeneration < generation {
					m.unfencedGeneration, m.nextAnnouncement = generation, 0
				}
			}
		})
	}
}
