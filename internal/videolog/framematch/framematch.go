// Package framematch finds the same frames in two sessions of one camera, whose capture times differ.
package framematch

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

const (
	// MaxSessionOffset bounds how differently two sessions can time the same frame.
	MaxSessionOffset         = 2 * time.Second
	maxOffsetWithoutKeyframe = 200 * time.Millisecond
)

var signatureSeed = maphash.MakeSeed()

// Signature identifies a frame across sessions.
type Signature struct {
	Time       clock.Time
	hash       uint64
	isKeyframe bool
}

// ComputeSignatures returns one signature for each frame. They are comparable only within a process.
func ComputeSignatures(frames []media.Frame) []Signature {
	signatures := make([]Signature, len(frames))
	var hash maphash.Hash
	for index, frame := range frames {
		hash.SetSeed(signatureSeed)
		for nalUnit := range media.NALUnits(frame.Data) {
			if !isSessionSpecific(frame.Parameters.Codec, nalUnit) {
				_, _ = hash.Write(nalUnit) // never fails
			}
		}
		signatures[index] = Signature{frame.Time, hash.Sum64(), frame.Keyframe}
	}
	return signatures
}

// isSessionSpecific is true for parameter sets and delimiters, which a camera may add to the first
// frame of a session.
func isSessionSpecific(codec media.Codec, nalUnit []byte) bool {
	kind := bitstream.GetKind(codec, nalUnit[0])
	return kind == bitstream.KindVPS || kind == bitstream.KindSPS || kind == bitstream.KindPPS ||
		kind == bitstream.KindDelimiter
}

// FindSessionOffset returns how much later the session times a frame than the log does. session is
// contiguous, but tail can have a gap before any keyframe, so each of its GOPs is matched separately.
// A static scene repeats its predicted frames in every GOP, so the smallest offset wins.
func FindSessionOffset(tail, session []Signature) (best time.Duration, found bool) {
	best = MaxSessionOffset
	for start := len(tail) - 1; start >= 0; start-- {
		if start > 0 && !tail[start].isKeyframe {
			continue
		}
		for _, offset := range listMatchOffsets(tail[start:], session) {
			if offset.Abs() < best.Abs() {
				best, found = offset, true
			}
		}
		tail = tail[:start]
	}
	return best, found
}

// listMatchOffsets returns the time offsets at which two contiguous sequences agree wherever they
// overlap. A large one counts only when the match includes a keyframe.
func listMatchOffsets(gop, session []Signature) (offsets []time.Duration) {
	for shift := 1 - len(session); shift < len(gop); shift++ {
		recorded, received := gop[max(shift, 0):], session[max(-shift, 0):]
		count := min(len(recorded), len(received))
		if count == 0 || !slices.EqualFunc(recorded[:count], received[:count], func(a, b Signature) bool {
			return a.hash == b.hash
		}) {
			continue
		}
		offset := received[count-1].Time.Sub(recorded[count-1].Time)
		hasKeyframe := slices.ContainsFunc(received[:count], func(s Signature) bool { return s.isKeyframe })
		if hasKeyframe || offset.Abs() <= maxOffsetWithoutKeyframe {
			offsets = append(offsets, offset)
		}
	}
	return offsets
}
