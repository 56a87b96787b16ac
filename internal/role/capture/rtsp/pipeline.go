package rtsp

import (
	"cmp"
	"hash/crc32"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
	"github.com/faircam/faircam/internal/role/capture/mediaclock"
)

const (
	// These bound the frames that wait for the session's clock to be anchored, or for an ambiguity to be resolved.
	maxHeldSize       = 16 << 20
	maxHeldFrameCount = 4096
	// fingerprintSize is how many bytes at each end of a frame identify it.
	fingerprintSize = 128
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// FrameHandler receives whole frames in decode order. frame.Data is valid only during the call.
// lossBefore is empty unless frames are missing before this one. While it blocks, the socket is not read.
type FrameHandler func(frame media.Frame, lossBefore cluster.GapCause) error

type pendingFrame struct {
	frame    media.Frame
	position mediaclock.Position
	// brokenBy is set when frames that this one may refer to are missing.
	brokenBy cluster.GapCause
	buffer   *bufferpool.Buffer // owns frame.Data while the frame is held
}

// pipeline turns access units into timed, decodable frames.
type pipeline struct {
	parameters parameterTracker
	timing     *mediaclock.Session
	handler    FrameHandler
	handlerErr error
	onDiscard  func()

	clock       *clock.Clock
	converter   mediaclock.Converter
	isRecording bool

	held     []pendingFrame
	heldSize int
	// ambiguity is that of held[ambiguousIndex].
	ambiguity      ambiguity
	ambiguousIndex int
	// hasCandidate is true while held[candidateIndex] may begin a cycle of intra refresh. It is independent of ambiguity,
	// because a suspected discard can precede the candidate or lie in its cycle.
	hasCandidate   bool
	candidateIndex int
	brokenBy       cluster.GapCause

	lossBefore cluster.GapCause
	decodable  bool
	// leadingUntil is the presentation time of the keyframe that decoding started at, until a later frame.
	leadingUntil clock.Time

	recentTimes [3]clock.Time // of the delivered frames, newest first

	// The watchdog reads these.
	validCount, deliveredCount int
	corruptCount               int
}

func (p *pipeline) handleUnit(unit *accessUnit) {
	if unit.corrupt {
		p.corruptCount++
		p.reportDiscard()
		p.brokenBy = cluster.CauseCorruptStream
		return
	}
	if unit.packetsSkipped {
		p.brokenBy = cmp.Or(p.brokenBy, cluster.CauseCameraStalled)
	}
	previousRefresh := p.parameters.refresh
	data, firstSlice, keyframe := p.parameters.inspectFrame(unit, p.brokenBy != "")
	mayBeKeyframe := p.parameters.refresh.isCandidate
	sample := mediaclock.Sample{
		Timestamp: unit.timestamp, Arrival: unit.arrival, Fingerprint: computeFingerprint(data),
		Keyframe: keyframe || mayBeKeyframe, ReorderDepth: p.parameters.reorderDepth, FramesMissing: p.brokenBy != "",
		IsIDR: len(firstSlice) > 0 && bitstream.GetKind(p.parameters.codec, firstSlice[0]) == bitstream.KindRefreshSlice,
	}
	position, isNew := p.timing.ObserveFrame(sample)
	if !isNew {
		p.parameters.discards.hasFrame = false // The frames before it may have been resent too.
		return
	}
	discards := &p.parameters.discards
	if previousRefresh.firstFrameVerdict == undecided && p.parameters.refresh.firstFrameVerdict == refuted {
		discards.retractKeyframe()
	}
	if discards.observeFrame(firstSlice, sample, position.IsAfterStep()) {
		p.brokenBy = cmp.Or(p.brokenBy, cluster.CauseCameraStalled)
		// Whether the frame starts a refresh cycle depends on the loss, which only its own header has shown.
		p.parameters.refresh = previousRefresh
		data, _, keyframe = p.parameters.inspectFrame(unit, true)
		if p.parameters.refresh.isCandidate && !mayBeKeyframe {
			discards.cadence.finishGOP()
		}
	} else if p.isRecording && discards.suspicion.isNew {
		p.parameters.refresh.isIntactSinceKeyframe = false // Only the start of a cycle can decide the suspicion.
	}
	pending := pendingFrame{position: position, brokenBy: p.brokenBy, frame: media.Frame{
		Keyframe: keyframe, Data: data, Parameters: p.parameters.current,
	}}
	p.brokenBy = ""
	p.validCount++
	p.resolveAmbiguity(&pending)
	p.resolveCycleCandidate()
	if p.canDeliver() {
		p.deliverHeldFrames()
	}
	if p.ambiguity == unambiguous {
		p.ambiguity, p.ambiguousIndex = p.findAmbiguity(&pending), len(p.held)
	}
	if p.isRecording && p.parameters.refresh.isCandidate {
		p.hasCandidate, p.candidateIndex = true, len(p.held)
	}
	if p.canDeliver() {
		p.deliverFrame(&pending)
	} else {
		p.holdFrame(pending)
	}
}

func (p *pipeline) canDeliver() bool { return p.timing.IsAnchored() && !p.isAmbiguous() }

func (p *pipeline) holdFrame(pending pendingFrame) {
	pending.buffer = bufferpool.Copy(pending.frame.Data)
	pending.frame.Data = pending.buffer.Bytes
	p.held = append(p.held, pending)
	p.heldSize += len(pending.frame.Data)
	if p.heldSize > maxHeldSize || len(p.held) > maxHeldFrameCount {
		p.deliverHeldFrames()
	}
}

// observeIdle is called when everything that had arrived by now has been processed.
func (p *pipeline) observeIdle(now clock.Time) {
	p.timing.ObserveIdle(now)
	if p.canDeliver() {
		p.deliverHeldFrames()
	}
}

func (p *pipeline) deliverHeldFrames() {
	if p.ambiguity == mayFollowDiscard {
		p.applyDiscardVerdict(p.parameters.discards.cadence.getDefaultVerdict())
		p.parameters.discards.suspicion = discardSuspicion{}
	}
	for index := range p.held {
		p.timing.ForceAnchor()
		p.deliverFrame(&p.held[index])
		p.held[index].buffer.Release()
	}
	p.held, p.heldSize, p.ambiguity, p.hasCandidate = nil, 0, unambiguous, false
}

func (p *pipeline) deliverFrame(pending *pendingFrame) {
	frame := pending.frame
	if pending.brokenBy != "" {
		p.lossBefore, p.decodable = cmp.Or(p.lossBefore, pending.brokenBy), false
	} else if pending.position.LossBefore {
		p.lossBefore = cmp.Or(p.lossBefore, cluster.CauseCameraStalled)
	}
	if p.handlerErr != nil || !p.decodable && !frame.Keyframe {
		p.reportDiscard()
		return
	}
	monotonic, isNew := p.timing.AssignTime(pending.position)
	if !isNew {
		return
	}
	var hasStepped bool
	frame.Time, hasStepped = p.converter.ConvertTime(monotonic, p.clock.GetReading(),
		frame.Keyframe || !p.isRecording)
	if hasStepped && p.isRecording {
		p.lossBefore = cmp.Or(p.lossBefore, cluster.CauseDiscontinuity)
	}
	frame.PresentationOffset = p.timing.GetPresentationOffset()
	switch presentation := monotonic.Add(frame.PresentationOffset); {
	case !p.decodable:
		p.decodable, p.leadingUntil = true, presentation
	case presentation < p.leadingUntil && !frame.Keyframe && !p.isRecording:
		return // In an open GOP it refers to frames before the keyframe.
	default:
		p.leadingUntil = 0
	}
	p.handlerErr = p.handler(frame, p.lossBefore)
	p.lossBefore = ""
	p.recentTimes = [3]clock.Time{frame.Time, p.recentTimes[0], p.recentTimes[1]}
	p.deliveredCount++
}

func (p *pipeline) reportDiscard() {
	if p.onDiscard != nil {
		p.onDiscard()
	}
}

func computeFingerprint(data []byte) uint32 {
	size := min(len(data), fingerprintSize)
	return crc32.Update(crc32.Update(uint32(len(data)), castagnoliTable, data[:size]), castagnoliTable,
		data[len(data)-size:])
}
