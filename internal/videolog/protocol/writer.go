package protocol

import (
	"fmt"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// The window holds a camera's unacknowledged segments. It is full at maxWindowSegments, or at
// maxWindowBytes once it has minWindowSegments.
const (
	minWindowSegments = 2
	maxWindowSegments = 8
	maxWindowBytes    = 2 << 20
)

type writerState int

const (
	stateOpening writerState = iota // waiting for the first epoch
	stateSealing                    // waiting for the seals of the epochs before newestEpoch
	stateActive
	stateDraining // finishing the numbered segments before a rollover to newestEpoch
	stateStopped
)

// WriterOptions configures a Writer. The callbacks must not call the Sender or its writers.
type WriterOptions struct {
	// Import selects an import epoch instead of a takeover.
	Import bool
	// RequestsYield makes the takeover ask the previous writer to stop before it fences that writer.
	RequestsYield bool
	// OnAcknowledge is called in order for each acknowledged segment.
	OnAcknowledge func(header segment.Header, machines []string)
	// OnChange is called when IsReady, Err or the window may have changed.
	OnChange func()
	// IsInputOffline, if set, reports that the caller has nothing to append and receives no video.
	IsInputOffline func() bool
}

// WriterStatus is a writer's progress.
type WriterStatus struct {
	AcknowledgedUntil   clock.Time
	UnacknowledgedCount int
	// Wait is the age of the oldest unacknowledged segment, or else the last one's latency.
	Wait time.Duration
	// WaitsForUplink is true while a segment is unacknowledged and the node's uplink is full but completes writes.
	WaitsForUplink bool
}

// Writer appends to one camera's log, through any number of epochs.
type Writer struct {
	sender  *Sender
	camera  string
	options WriterOptions
	state   writerState
	err     error

	epoch     cluster.Epoch // zero until the takeover is complete
	members   []*member
	watermark Watermark
	// acknowledged is the part of watermark that has been published.
	acknowledged Watermark
	transition

	window           []*entry
	windowBytes      int
	previousEnd      clock.Time
	acknowledgedEnd  clock.Time
	lastLatency      time.Duration
	hasFailedForward bool
	// idleSince is the time of the takeover or of the last acknowledgement.
	idleSince time.Duration
	// importFloor is the time before which the writer has promised to append nothing more.
	importFloor clock.Time
	// yieldsUntil is the time until which the writer numbers no segment.
	yieldsUntil time.Duration
}

// entry is a segment in the window. Its Sequence is zero until it is numbered.
type entry struct {
	segment.Segment
	proof      segment.Proof // of the encrypted body
	appendedAt time.Duration
	// isEncrypting means that the entry is numbered and still has its plaintext body.
	isEncrypting bool
	writes       []*write
	commit       *commit // nil until the watermark includes the entry
	// refusals has the Response.OldestEvictable of each member's latest failed write.
	refusals map[*member]clock.Time
}

// OpenWriter starts the takeover of a camera. It fences this sender's previous writer of the camera.
func (s *Sender) OpenWriter(camera string, options WriterOptions) *Writer {
	w := &Writer{sender: s, camera: camera, options: options}
	if !options.Import {
		if previous := s.writersByCamera[camera]; previous != nil {
			previous.stop(ErrFenced)
		}
		s.writersByCamera[camera] = w
	}
	s.writers = append(s.writers, w)
	w.advance()
	return w
}

// IsReady reports whether the takeover is complete.
func (w *Writer) IsReady() bool { return w.epoch.Number != 0 }

// Err returns why the writer has stopped, or nil.
func (w *Writer) Err() error { return w.err }

// PreviousEnd returns the time up to which the log was closed at the takeover.
func (w *Writer) PreviousEnd() clock.Time { return w.previousEnd }

// HasCredit reports whether the window has room for another segment.
func (w *Writer) HasCredit() bool {
	return len(w.window) < minWindowSegments || len(w.window) < maxWindowSegments && w.windowBytes < maxWindowBytes
}

// GetStatus returns the writer's progress.
func (w *Writer) GetStatus() WriterStatus {
	status := WriterStatus{AcknowledgedUntil: w.acknowledgedEnd, UnacknowledgedCount: len(w.window), Wait: w.lastLatency}
	if len(w.window) > 0 {
		status.Wait = w.sender.runtime.GetUptime() - w.window[0].appendedAt
		status.WaitsForUplink = w.sender.IsSaturated() || w.sender.isForwarding()
	}
	return status
}

// Append adds a plaintext segment to a ready writer with credit. It takes the reference to the body
// unless it returns an error.
func (w *Writer) Append(s segment.Segment) error {
	// s.Start is only an upper bound, so an import can have the same frames at earlier times.
	earliest := s.Start.Add(-time.Duration(s.TimeErrorMillis) * time.Millisecond)
	if w.acknowledgedEnd < w.importFloor && earliest < w.importFloor {
		w.stop(ErrFenced) // The next takeover learns where the imports have ended.
	}
	if w.err != nil {
		return w.err
	}
	end := max(w.previousEnd, w.acknowledgedEnd)
	if len(w.window) > 0 {
		end = w.window[len(w.window)-1].End
	}
	if s.Camera != w.camera || s.Start < end || s.End <= s.Start {
		return fmt.Errorf("segment [%s, %s) of camera %q must be non-empty and follow %s in the log of camera %q", s.Start,
			s.End, s.Camera, end, w.camera)
	}
	if limit := segment.MaxBodySize - segment.CipherOverhead; int(s.Size) > limit {
		return fmt.Errorf("segment of camera %q has %d bytes, above the limit of %d", s.Camera, s.Size, limit)
	}
	s.Epoch, s.Sequence = 0, 0
	w.window = append(w.window, &entry{Segment: s, appendedAt: w.sender.runtime.GetUptime()})
	w.windowBytes += int(s.Size)
	w.sender.earnHedgeTokens()
	w.advance()
	return nil
}

// Close stops the writer and returns its unacknowledged plaintext segments. Without any, it seals
// the epoch. onSealed may be nil; it is called with nil if that seal becomes the stored one.
func (w *Writer) Close(onSealed func(error)) []segment.Segment {
	if onSealed == nil {
		onSealed = func(error) {}
	}
	if w.isWriting() && len(w.window) == 0 {
		w.sealOwnEpoch().addWaiter(func(stored cluster.Seal, err error) {
			if err == nil && stored.LastSequence != w.watermark.Sequence {
				err = ErrFenced
			}
			onSealed(err)
		})
	} else {
		onSealed(ErrFenced)
	}
	w.stop(ErrClosed)
	if w.sender.writersByCamera[w.camera] == w {
		delete(w.sender.writersByCamera, w.camera)
	}
	var unacknowledged []segment.Segment
	for _, e := range w.window {
		unacknowledged = append(unacknowledged, e.Segment)
	}
	w.window, w.windowBytes = nil, 0
	return unacknowledged
}

// RetainSegment returns the unacknowledged segment that starts at start. Its body is shared and may be encrypted. The
// caller releases it.
func (w *Writer) RetainSegment(start clock.Time) (_ segment.Segment, found bool) {
	for _, e := range w.window {
		if e.Start == start {
			return segment.Segment{Header: e.Header, Body: e.Body.Retain()}, true
		}
	}
	return segment.Segment{}, false
}

func (w *Writer) isWriting() bool { return w.state == stateActive || w.state == stateDraining }

func (w *Writer) stop(err error) {
	if w.state != stateStopped {
		w.leaveEpoch()
		w.state, w.err = stateStopped, err
		w.options.OnChange()
	}
}

// advance does whatever the writer's state allows now. It is idempotent.
func (w *Writer) advance() {
	if w.isWriting() {
		w.acknowledgeEntries()
	}
	w.advanceTransition()
	if !w.isWriting() {
		return
	}
	w.announceEpoch()
	for index, e := range w.window {
		if e.Sequence == 0 && w.state == stateActive && w.sender.runtime.GetUptime() >= w.yieldsUntil {
			w.numberEntry(e, w.acknowledged.Sequence+uint64(index)+1)
		}
		if e.Sequence != 0 && !e.isEncrypting && e.commit == nil {
			w.placeCopies(e)
		}
	}
}

// numberEntry starts the encryption, which authenticates the number. It runs concurrently, so that one camera's
// segment delays no other camera's writes.
func (w *Writer) numberEntry(e *entry, sequence uint64) {
	e.Epoch, e.Sequence, e.Watermark, e.isEncrypting = w.epoch.Number, sequence, w.acknowledged.Sequence, true
	stored, cipher := e.Segment, w.sender.config.Cipher
	stored.Body.Retain()
	var proof segment.Proof
	w.sender.runtime.RunConcurrently(func() {
		// A body that no longer matches its checksum gets no authentication tag, so replicas reject it.
		if cipher != nil && cipher.VerifyAndEncrypt(&stored) == nil {
			proof = segment.ComputeProof(stored)
		}
	}, func() {
		if e.Epoch != stored.Epoch { // resetEntry has run meanwhile
			stored.Body.Release()
			return
		}
		e.Body.Release()
		e.Segment, e.proof, e.isEncrypting = stored, proof, false
		w.advance()
	})
}

// resetEntry undoes numberEntry.
func (w *Writer) resetEntry(e *entry) {
	e.cancelWrites()
	if e.Encrypted {
		shared := e.Body // a send queue may still refer to it
		e.Body = bufferpool.Copy(shared.Bytes)
		shared.Release()
		// Decrypt fails only if memory was corrupted since Encrypt. Replicas then reject the checksum.
		_ = w.sender.config.Cipher.Decrypt(&e.Segment)
	}
	e.Epoch, e.Sequence, e.Watermark, e.isEncrypting = 0, 0, 0, false
}
