package rtsp

import (
	"cmp"
	"hash/crc32"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
	"github.com/faircam/faircam/internal/role/capture/mediaclock"
)

const (
	// These bound the frames that wait for the session's clock to be anchored, or for a lookahead.
	maxBufferedSize       = 16 << 20
	maxBufferedFrameCount = 4096
	// fingerprintSize is how many bytes at each end of a frame identify it.
	fingerprintSize = 128
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// FrameHandler receives whole frames in decode order. frame.Data is valid only during the call, unless it retains frame.Buffer.
// lossBefore is empty unless frames are missing before this one. While it blocks, the socket is not read.
type FrameHandler func(frame media.Frame, lossBefore cluster.GapCause) error

type pendingFrame struct {
	frame    media.Frame
	position mediaclock.Position
	// brokenBy is set when frames that this one may refer to are missing.
	brokenBy cluster.GapCause
	isFirst  bool // of the session's valid frames
}

// pipeline turns access units into timed, decodable frames.
type pipeline struct {
	parameters     parameterTracker
	timing         *mediaclock.Session
	handler        FrameHandler
	handlerErr     error
	onDiscard      func()
	onCorruption   func()
	getRefreshMode func() cluster.RefreshMode
	canMarkFrames  func() bool

	clock       *clock.Clock
	converter   mediaclock.Converter
	isRecording bool

	buffered     []pendingFrame
	bufferedSize int
	// lookahead is that of buffered[lookaheadIndex].
	lookahead      lookahead
	lookaheadIndex int
	// isUnverified is media.Frame.IsUnverified of the latest frame.
	isUnverified bool
	// assumesIntraRefresh is true if the latest starting point was no keyframe, and intra refresh is not declared.
	assumesIntraRefresh bool
	brokenBy            cluster.GapCause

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
	if p.brokenBy != "" {
		p.parameters.refresh.observeLoss(unit.arrival)
	}
	refreshMode := p.getRefreshMode()
	data, firstSlice, keyframe := p.parameters.inspectFrame(unit, refreshMode)
	sample := mediaclock.Sample{
		Timestamp: unit.timestamp, Arrival: unit.arrival, Fingerprint: computeFingerprint(data),
		Keyframe: keyframe, ReorderDepth: p.parameters.reorderDepth, FramesMissing: p.brokenBy != "",
		IsIDR: len(firstSlice) > 0 && bitstream.GetKind(p.parameters.codec, firstSlice[0]) == bitstream.KindRefreshSlice,
	}
	position, isNew := p.timing.ObserveFrame(sample)
	if !isNew {
		p.parameters.discards.hasFrame = false // The frames before it may have been resent too.
		return
	}
	if keyframe {
		p.assumesIntraRefresh = p.parameters.refresh.isActive && refreshMode == cluster.RefreshUndeclared
		p.isUnverified = p.assumesIntraRefresh && p.canMarkFrames()
	}
	switch result := p.parameters.discards.observeFrame(firstSlice, sample, position.SkippedCount); {
	case result == followsUnexplainedJump && p.canMarkFrames():
		p.isUnverified = true
	case result != isContinuous:
		p.brokenBy = cmp.Or(p.brokenBy, cluster.CauseCameraStalled)
		if !keyframe {
			p.parameters.refresh.observeLoss(unit.arrival)
		}
	}
	pending := pendingFrame{position: position, brokenBy: p.brokenBy, isFirst: p.validCount == 0, frame: media.Frame{
		Keyframe: keyframe, IsUnverified: p.isUnverified, Data: data, Parameters: p.parameters.current,
	}}
	if len(data) > 0 && &data[0] == &unit.data[0] {
		pending.frame.Buffer = unit.buffer
	}
	p.brokenBy = ""
	p.validCount++
	p.resolveLookahead(&pending)
	if p.canDeliver() {
		p.deliverBufferedFrames()
	}
	p.startLookahead(&pending)
	if p.canDeliver() {
		p.deliverFrame(&pending)
	} else {
		p.bufferFrame(pending)
	}
}

func (p *pipeline) canDeliver() bool { return p.timing.IsAnchored() && p.lookahead == noLookahead }

func (p *pipeline) bufferFrame(pending pendingFrame) {
	pending.frame = pending.frame.RetainData()
	p.buffered = append(p.buffered, pending)
	p.bufferedSize += len(pending.frame.Data)
	if p.bufferedSize > maxBufferedSize || len(p.buffered) > maxBufferedFrameCount {
		p.deliverBufferedFrames()
	}
}

// observeIdle is called when everything that had arrived by now has been processed.
func (p *pipeline) observeIdle(now clock.Time) {
	p.timing.ObserveIdle(now)
	if p.canDeliver() {
		p.deliverBufferedFrames()
	}
}

func (p *pipeline) deliverBufferedFrames() {
	for index := range p.buffered {
		p.timing.ForceAnchor()
		p.deliverFrame(&p.buffered[index])
		p.buffered[index].frame.Buffer.Release()
	}
	p.buffered, p.bufferedSize, p.lookahead = nil, 0, noLookahead
}

func (p *pipeline) deliverFrame(pending *pendingFrame) {
	frame := pending.frame
	if pending.brokenBy != "" {
		p.lossBefore, p.decodable = cmp.Or(p.lossBefore, pending.brokenBy), false
	} else if pending.position.LossBefore {
		p.lossBefore = cmp.Or(p.lossBefore, cluster.CauseCameraStalled)
	}
	if p.handlerErr != nil || !p.decodable && !frame.Keyframe {
		if pending.brokenBy == cluster.CauseCorruptStream && !pending.isFirst && p.onCorruption != nil && p.handlerErr == nil {
			p.onCorruption()
		}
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
