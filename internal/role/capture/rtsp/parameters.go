package rtsp

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

const (
	minSPSSize          = 5
	maxParameterSetSize = 4 << 10
	// undeclaredReorderDepth covers a B-pyramid in an H.264 stream whose SPS gives no depth.
	undeclaredReorderDepth = 2
)

// parameterSet is the latest VPS, SPS or PPS with one identifier.
type parameterSet struct {
	kind       bitstream.Kind
	id         uint8
	spsID      uint8 // its own in an SPS, and zero in a VPS
	data       []byte
	isInStream bool // rather than only in the SDP
	isInFrame  bool // the one that inspectFrame is reading
}

// parameterTracker follows a stream's parameter sets. Each replaces the one with its kind and identifier.
type parameterTracker struct {
	codec media.Codec
	sets  []parameterSet // ordered by kind and identifier
	// activeSPS is the SPS that the pictures refer to, and activeSPSID the identifier by which they do.
	activeSPS   []byte
	activeSPSID uint8
	// current holds the sets in force at the latest keyframe. It is nil until all of them are known.
	current      *media.Parameters
	reorderDepth int
	refresh      refreshTracker
	discards     discardDetector
}

func newParameterTracker(video track) parameterTracker {
	tracker := parameterTracker{codec: video.codec}
	for _, set := range video.parameterSets {
		tracker.storeSet(bitstream.GetKind(video.codec, set[0]), set, false)
	}
	return tracker
}

// inspectFrame learns a frame's parameter sets. It returns the frame's data, which is a copy if it needed
// a repair, its first slice, and whether decoding can start there.
func (t *parameterTracker) inspectFrame(unit *accessUnit, mode cluster.RefreshMode) (data, firstSlice []byte, keyframe bool) {
	for index := range t.sets {
		t.sets[index].isInFrame = false
	}
	var hasSPS, hasRecoveryPoint, hasBSlice bool
	for nalUnit := range media.NALUnits(unit.data) {
		kind := bitstream.GetKind(t.codec, nalUnit[0])
		if kind.IsSlice() && firstSlice == nil {
			firstSlice = nalUnit
		}
		switch kind {
		case bitstream.KindVPS, bitstream.KindSPS, bitstream.KindPPS:
			t.storeSet(kind, nalUnit, true)
			hasSPS = hasSPS || kind == bitstream.KindSPS
		case bitstream.KindSEI:
			hasRecoveryPoint = hasRecoveryPoint || bitstream.IsRecoveryPoint(t.codec, nalUnit)
		case bitstream.KindRefreshSlice, bitstream.KindOpenGOPSlice:
			keyframe = true
		case bitstream.KindSlice:
			keyframe = hasRecoveryPoint
			if t.codec == media.H264 { // Some encoders send no IDR frame after their first.
				sliceType := bitstream.GetH264SliceType(nalUnit)
				keyframe = keyframe || hasSPS && sliceType == bitstream.SliceI
				hasBSlice = hasBSlice || sliceType == bitstream.SliceB
			}
		}
	}
	if keyframe || hasSPS || t.activeSPS == nil {
		t.selectSPS(firstSlice)
	}
	if hasBSlice && t.reorderDepth == 0 {
		t.reorderDepth = undeclaredReorderDepth
	}
	if keyframe {
		t.refresh.observeKeyframe(unit.arrival)
	} else {
		keyframe = t.refresh.observeInterFrame(unit.arrival, hasSPS, mode)
	}
	if !keyframe || !t.activateSets() {
		return unit.data, firstSlice, false
	}
	if slices.ContainsFunc(t.sets, t.needsInsertion) {
		return t.insertSets(unit.data), firstSlice, true
	}
	return unit.data, firstSlice, true
}

func (t *parameterTracker) storeSet(kind bitstream.Kind, data []byte, isInStream bool) {
	index := slices.IndexFunc(t.sets, func(set parameterSet) bool { return bytes.Equal(set.data, data) })
	if index < 0 {
		added, isValid := t.parseSet(kind, data)
		if !isValid {
			return
		}
		var found bool
		index, found = slices.BinarySearchFunc(t.sets, added, func(a, b parameterSet) int {
			return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.id, b.id))
		})
		if !found {
			t.sets = slices.Insert(t.sets, index, added)
		}
		t.sets[index] = added
		if kind == bitstream.KindPPS {
			t.discards.references.SetParameterSet(t.codec, data)
		}
	}
	t.sets[index].isInStream, t.sets[index].isInFrame = isInStream, isInStream
}

func (t *parameterTracker) parseSet(kind bitstream.Kind, data []byte) (set parameterSet, isValid bool) {
	switch {
	case len(data) > maxParameterSetSize:
		return set, false
	case kind == bitstream.KindVPS && len(data) > 2:
		set.id, isValid = data[2]>>4, true
	case kind == bitstream.KindSPS && len(data) >= minSPSSize:
		id := bitstream.ParseFormat(t.codec, data).ID
		set.id, set.spsID, isValid = id, id, true
	case kind == bitstream.KindPPS:
		set.id, set.spsID, isValid = bitstream.GetPPSID(t.codec, data)
	}
	set.kind, set.data = kind, bytes.Clone(data)
	return set, isValid
}

// selectSPS follows a picture's first slice to its SPS. A camera can keep several, and switch between them.
func (t *parameterTracker) selectSPS(firstSlice []byte) {
	ppsID, isValid := bitstream.GetSlicePPSID(t.codec, firstSlice)
	for _, set := range t.sets {
		if isValid && set.kind == bitstream.KindPPS && set.id == ppsID {
			t.activeSPSID = set.spsID
		}
	}
	if sps := t.getMainSet(bitstream.KindSPS); !bytes.Equal(sps, t.activeSPS) {
		t.activeSPS, t.reorderDepth = sps, bitstream.ParseFormat(t.codec, sps).ReorderDepth
		t.discards.references.SetParameterSet(t.codec, sps)
	}
}

// getMainSet returns the set of a kind that media.Parameters holds, or nil. It prefers those of the active SPS, and
// then those in the stream, because the SDP's can be outdated.
func (t *parameterTracker) getMainSet(kind bitstream.Kind) (data []byte) {
	bestRank := -1
	for _, set := range t.sets {
		rank := 0
		if set.spsID == t.activeSPSID {
			rank += 2
		}
		if set.isInStream {
			rank++
		}
		if set.kind == kind && rank > bestRank {
			data, bestRank = set.data, rank
		}
	}
	return data
}

// activateSets makes the latest sets current, and reports whether they are complete.
func (t *parameterTracker) activateSets() bool {
	latest := media.Parameters{
		Codec: t.codec, VPS: t.getMainSet(bitstream.KindVPS), SPS: t.getMainSet(bitstream.KindSPS),
		PPS: t.getMainSet(bitstream.KindPPS),
	}
	if latest.SPS == nil || latest.PPS == nil || t.codec == media.H265 && latest.VPS == nil {
		return false
	}
	if !latest.Equal(t.current) {
		t.current = new(latest)
	}
	return true
}

func (t *parameterTracker) needsInsertion(set parameterSet) bool {
	return !set.isInFrame && !bytes.Equal(set.data, t.getMainSet(set.kind))
}

// insertSets makes a keyframe self-contained when media.Parameters cannot hold every set. A repeated set invalidates
// those that refer to it, so all sets of the later kinds follow it.
func (t *parameterTracker) insertSets(data []byte) (extended []byte) {
	firstKind, isInserted := t.sets[slices.IndexFunc(t.sets, t.needsInsertion)].kind, false
	for nalUnit := range media.NALUnits(data) {
		if !isInserted && bitstream.GetKind(t.codec, nalUnit[0]).IsSlice() {
			for _, set := range t.sets {
				if set.kind > firstKind || set.kind == firstKind && !set.isInFrame {
					extended = media.AppendNALUnit(extended, set.data)
				}
			}
			isInserted = true
		}
		extended = media.AppendNALUnit(extended, nalUnit)
	}
	return extended
}
