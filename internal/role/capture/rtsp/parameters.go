package rtsp

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

const (
	minSPSSize          = 5
	maxParameterSetSize = 4 << 10
	// undeclaredReorderDepth covers a B-pyramid in an H.264 stream whose SPS gives no depth.
	undeclaredReorderDepth = 2
	// unmarkedRefreshInterval is the distance of the keyframes that are assumed in a stream that marks none.
	unmarkedRefreshInterval = 4 * time.Second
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
	// refreshedAt is the arrival of the latest frame that resets the decoder, and keyframeAt that of any keyframe or else
	// of the first frame.
	refreshedAt, keyframeAt clock.Time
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
func (t *parameterTracker) inspectFrame(data []byte, arrival clock.Time) (_ []byte, keyframe bool) {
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
			hasRecoveryPoint = hasRecoveryPoint || bitstream.IsRecoveryPoint(codec, nalUnit)
		case bitstream.KindRefreshSlice, bitstream.KindOpenGOPSlice:
			keyframe, t.refreshedAt = true, arrival
		case bitstream.KindSlice:
			if codec == media.H264 { // Some encoders send no IDR frame after their first.
				sliceType := bitstream.GetH264SliceType(nalUnit)
				keyframe = hasRecoveryPoint || hasSPS && sliceType == bitstream.SliceI
				if sliceType == bitstream.SliceB && t.reorderDepth == 0 {
					t.reorderDepth = undeclaredReorderDepth
				}
			} else { // With intra refresh, x265 marks each cycle only by repeating the parameter sets.
				keyframe = hasRecoveryPoint || hasSPS && arrival.Sub(t.refreshedAt) > maxSuspension
			}
		}
	}
	// A stream that marks nothing for longer than any supported GOP can only be using intra refresh.
	t.keyframeAt = cmp.Or(t.keyframeAt, arrival)
	if arrival.Sub(t.keyframeAt) > maxSuspension && !keyframe {
		keyframe, arrival = true, arrival.Add(unmarkedRefreshInterval-maxSuspension)
	}
	if !keyframe || !t.activateSets() {
		return data, false
	}
	t.keyframeAt = arrival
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
