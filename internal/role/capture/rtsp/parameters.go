package rtsp

import (
	"bytes"
	"maps"
	"slices"

	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

const (
	minSPSSize          = 5
	maxParameterSetSize = 4 << 10
	// undeclaredReorderDepth covers a B-pyramid in an H.264 stream whose SPS gives no depth.
	undeclaredReorderDepth = 2
)

// parameterTracker follows a stream's parameter sets. Those in the stream replace those in the SDP.
type parameterTracker struct {
	latest  media.Parameters
	ppsByID map[uint8][]byte
	// ppsInStream is true once ppsByID holds sets from the stream rather than from the SDP.
	ppsInStream bool
	// current holds the sets in force at the latest keyframe. It is nil until all of them are known.
	current      *media.Parameters
	reorderDepth int
}

func newParameterTracker(video track) parameterTracker {
	tracker := parameterTracker{latest: media.Parameters{Codec: video.codec}, ppsByID: map[uint8][]byte{}}
	for _, set := range video.parameterSets {
		tracker.storeSet(bitstream.GetKind(video.codec, set[0]), set)
	}
	return tracker
}

// inspectFrame learns a frame's parameter sets. It returns the frame's data, which is a copy if it needed
// a repair, and whether decoding can start there.
func (t *parameterTracker) inspectFrame(data []byte) (_ []byte, keyframe bool) {
	codec := t.latest.Codec
	var hasSPS, hasPPS, hasRecoveryPoint bool
	for nalUnit := range media.NALUnits(data) {
		switch kind := bitstream.GetKind(codec, nalUnit[0]); kind {
		case bitstream.KindVPS, bitstream.KindSPS, bitstream.KindPPS:
			if kind == bitstream.KindPPS && !t.ppsInStream {
				clear(t.ppsByID)
				t.ppsInStream = true
			}
			t.storeSet(kind, nalUnit)
			hasSPS, hasPPS = hasSPS || kind == bitstream.KindSPS, hasPPS || kind == bitstream.KindPPS
		case bitstream.KindSEI:
			hasRecoveryPoint = hasRecoveryPoint || bitstream.IsH264RecoveryPoint(nalUnit)
		case bitstream.KindRefreshSlice, bitstream.KindOpenGOPSlice:
			keyframe = true
		case bitstream.KindSlice:
			if codec == media.H264 { // Some encoders send no IDR frame after their first.
				sliceType := bitstream.GetH264SliceType(nalUnit)
				keyframe = hasRecoveryPoint || hasSPS && sliceType == bitstream.SliceI
				if sliceType == bitstream.SliceB && t.reorderDepth == 0 {
					t.reorderDepth = undeclaredReorderDepth
				}
			}
		}
	}
	if !keyframe || !t.activateSets() {
		return data, false
	}
	if !hasPPS && len(t.ppsByID) > 1 {
		data = t.insertAllSets(data)
	}
	return data, true
}

func (t *parameterTracker) storeSet(kind bitstream.Kind, set []byte) {
	switch {
	case len(set) > maxParameterSetSize:
	case kind == bitstream.KindVPS && !bytes.Equal(set, t.latest.VPS):
		t.latest.VPS = bytes.Clone(set)
	case kind == bitstream.KindSPS && len(set) >= minSPSSize && !bytes.Equal(set, t.latest.SPS):
		t.latest.SPS = bytes.Clone(set)
		t.reorderDepth = bitstream.ParseFormat(t.latest.Codec, set).ReorderDepth
	case kind == bitstream.KindPPS:
		if id, valid := bitstream.GetPPSID(t.latest.Codec, set); valid && !bytes.Equal(set, t.ppsByID[id]) {
			t.ppsByID[id] = bytes.Clone(set)
			t.latest.PPS = t.ppsByID[slices.Min(slices.Collect(maps.Keys(t.ppsByID)))]
		}
	}
}

// activateSets makes the latest sets current, and reports whether they are complete.
func (t *parameterTracker) activateSets() bool {
	if t.latest.SPS == nil || t.latest.PPS == nil || t.latest.Codec == media.H265 && t.latest.VPS == nil {
		return false
	}
	if !t.latest.Equal(t.current) {
		t.current = new(t.latest)
	}
	return true
}

// insertAllSets makes a keyframe self-contained when media.Parameters cannot hold every PPS.
func (t *parameterTracker) insertAllSets(data []byte) []byte {
	var extended []byte
	inserted := false
	for nalUnit := range media.NALUnits(data) {
		if !inserted && bitstream.GetKind(t.latest.Codec, nalUnit[0]).IsSlice() {
			for _, id := range slices.Sorted(maps.Keys(t.ppsByID)) {
				extended = media.AppendNALUnit(extended, t.ppsByID[id])
			}
			inserted = true
		}
		extended = media.AppendNALUnit(extended, nalUnit)
	}
	return extended
}
