package rtsp

import (
	"bytes"
	"encoding/binary"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

const (
	nalLengthSize = 4
	// A larger frame buffer is passed on with its frame.
	retainedFrameCapacity = bufferpool.MaxSmallSize
	// The marker bit is trusted after this many consecutive frames had it on their last packet only.
	initialMarkerProbation = 3
	repeatMarkerProbation  = 4096
	// maxSliceDelay is how many ticks after its first slice a camera may stamp a picture's last one.
	maxSliceDelay = videoClockRate/60 - 1
	// firstSliceFlag is first_mb_in_slice = 0 in H.264 and first_slice_segment_in_pic_flag in H.265.
	firstSliceFlag = 0x80
)

// accessUnit is a received frame before validation.
type accessUnit struct {
	data           []byte             // in the format of media.Frame.Data
	buffer         *bufferpool.Buffer // media.Frame.Buffer
	timestamp      uint32
	arrival        clock.Time
	corrupt        bool // malformed, incomplete or above media.MaxFrameSize; data is unusable
	packetsSkipped bool // sequence numbers are missing before it
}

// assembler groups NAL units into access units. A unit ends where the timestamp changes or the bitstream
// starts a new picture. The marker bit would end it one frame interval sooner, but cameras set it
// wrongly, so it is used only after it has agreed with those boundaries.
type assembler struct {
	codec media.Codec
	// lowLatency ends a unit at a trusted marker bit. Otherwise only flushMarked does.
	lowLatency bool
	handleUnit func(*accessUnit)

	unit      accessUnit
	buffer    *bufferpool.Buffer
	arrival   clock.Time // of the current packet
	timestamp uint32     // of the current packet
	hasSlice  bool
	// isEndPending means that the timestamp has advanced a little. Only another slice of its picture continues the unit.
	isEndPending  bool
	inFragment    bool
	fragmentStart int // offset of the length of the fragmented NAL unit
	largestSize   int
	lastAdvance   int32 // between the timestamps of the latest consecutive frames

	marked          bool // the latest packet had the marker bit and could end the unit
	endedAtMarker   bool // the latest unit was ended by its marker bit, and no slice has followed
	markerProbation int
}

// beginPacket ends the current unit if the next packet cannot belong to it.
func (a *assembler) beginPacket(timestamp uint32, arrival clock.Time, discontinuous, skipped bool) {
	a.arrival, a.timestamp = arrival, timestamp
	advance := int32(timestamp - a.unit.timestamp)
	wasComplete := a.marked || a.endedAtMarker
	if discontinuous && !a.marked && len(a.unit.data) > 0 && (skipped || advance == 0) {
		a.markCorrupt()
	}
	a.isEndPending = a.hasSlice && !discontinuous && advance > 0 && advance <= maxSliceDelay
	if advance != 0 && (a.hasSlice || a.unit.corrupt) && !a.isEndPending {
		a.finishUnit()
	}
	if skipped && wasComplete && advance > 0 && advance-a.lastAdvance <= a.lastAdvance/2 {
		a.markCorrupt() // No whole frame fits in between, so the missing packets began this one.
	} else if !discontinuous && wasComplete && advance != 0 {
		a.lastAdvance = max(advance, -advance)
	}
	if !a.hasSlice {
		a.unit.timestamp, a.unit.arrival = timestamp, arrival
	}
	a.unit.packetsSkipped = a.unit.packetsSkipped || skipped
}

func (a *assembler) endPacket(marker bool) {
	a.marked = marker && a.hasSlice && !a.inFragment
	if a.lowLatency {
		a.flushMarked()
	}
}

// flushMarked ends the current unit if its last packet had a trusted marker bit.
func (a *assembler) flushMarked() {
	if a.marked && a.markerProbation == 0 && !a.unit.corrupt {
		a.finishUnit()
		a.endedAtMarker = true
	}
}

// addFragment appends part of a NAL unit, and reports whether flags fit the preceding fragments.
func (a *assembler) addFragment(flags byte, header, body []byte) bool {
	if flags&fragmentStartFlag != 0 {
		header, body = a.skipFragmentedStartCode(header, body)
		a.beginNALUnit(header, body)
	} else if !a.inFragment {
		return false
	}
	a.appendBytes(body)
	a.inFragment = flags&fragmentEndFlag == 0
	return a.inFragment || a.unit.corrupt || a.endNALUnit()
}

// skipFragmentedStartCode handles a camera that fragments a start code as if it began with a NAL unit header. No valid
// unit has such a beginning.
func (a *assembler) skipFragmentedStartCode(header, body []byte) (trueHeader, trueBody []byte) {
	if header[0] == 0 {
		if rest, found := bytes.CutPrefix(bytes.TrimLeft(body, "\x00"), []byte{1}); found && len(rest) >= len(header) {
			return rest[:len(header)], rest[len(header):]
		}
	}
	return header, body
}

func (a *assembler) addNALUnit(nalUnit []byte) bool {
	headerSize := bitstream.GetHeaderSize(a.codec)
	return len(nalUnit) >= headerSize && a.addFragment(fragmentStartFlag|fragmentEndFlag, nalUnit[:headerSize],
		nalUnit[headerSize:])
}

// addByteStream handles cameras that send NAL units with the Annex B start codes still between them.
func (a *assembler) addByteStream(data []byte) bool {
	for len(data) > 0 {
		if rest, isStart := bitstream.CutStartCode(data); isStart {
			data = rest
			continue
		}
		var nalUnit []byte
		nalUnit, data = bitstream.CutNALUnit(a.codec, data)
		if nalUnit = bytes.TrimRight(nalUnit, "\x00"); len(nalUnit) > 0 && !a.addNALUnit(nalUnit) {
			return false
		}
	}
	return true
}

func (a *assembler) endNALUnit() bool {
	start := a.fragmentStart + nalLengthSize
	nalUnit, rest := bitstream.CutNALUnit(a.codec, a.unit.data[start:])
	binary.BigEndian.PutUint32(a.unit.data[a.fragmentStart:], uint32(len(nalUnit)))
	a.unit.data = a.unit.data[:start+len(nalUnit)]
	return len(nalUnit) > 0 && a.addByteStream(bytes.Clone(rest))
}

// isUnitPrefix reports whether a NAL unit of this kind always precedes the slices of its access unit.
func isUnitPrefix(kind bitstream.Kind) bool {
	return kind == bitstream.KindDelimiter || kind == bitstream.KindVPS || kind == bitstream.KindSPS
}

func (a *assembler) beginNALUnit(header, body []byte) {
	if a.inFragment {
		a.markCorrupt()
	}
	kind := bitstream.GetKind(a.codec, header[0])
	startsPicture := kind.IsSlice() && len(body) > 0 && body[0]&firstSliceFlag != 0
	precedesSlices := kind == bitstream.KindSEI || kind == bitstream.KindPPS
	if a.hasSlice && (startsPicture || isUnitPrefix(kind) || a.isEndPending && precedesSlices) {
		a.finishUnit()
	}
	if kind.IsSlice() {
		if !startsPicture && (a.marked || a.endedAtMarker) {
			a.markerProbation = repeatMarkerProbation
		}
		if !startsPicture && !a.hasSlice {
			a.markCorrupt()
		}
		a.hasSlice, a.endedAtMarker = true, false
	}
	a.fragmentStart = len(a.unit.data)
	var prefix [nalLengthSize + 2]byte
	a.appendBytes(append(prefix[:nalLengthSize], header...))
}

func (a *assembler) appendBytes(data []byte) {
	size := len(a.unit.data) + len(data)
	if size > media.MaxFrameSize {
		a.markCorrupt()
	}
	if a.unit.corrupt {
		return
	}
	if size > cap(a.unit.data) {
		a.growBuffer(size)
	}
	a.unit.data = append(a.unit.data, data...)
}

func (a *assembler) growBuffer(size int) {
	capacity := min(2*size, retainedFrameCapacity)
	if size > retainedFrameCapacity { // Probably a keyframe: avoid copying it repeatedly.
		capacity = min(max(2*size, a.largestSize), media.MaxFrameSize)
	}
	previous := a.buffer
	a.buffer = bufferpool.Get(capacity)
	a.unit.data = append(a.buffer.Bytes[:0], a.unit.data...)
	previous.Release()
}

// markCorrupt discards the current unit and whatever is still added to it.
func (a *assembler) markCorrupt() {
	a.unit.corrupt = true
	a.releaseBuffer()
}

func (a *assembler) finishUnit() {
	if a.inFragment {
		a.markCorrupt()
	}
	if a.marked {
		a.markerProbation = max(a.markerProbation-1, 0)
	}
	if cap(a.unit.data) > retainedFrameCapacity {
		a.buffer.Truncate(len(a.unit.data))
		a.unit.data, a.unit.buffer = a.buffer.Bytes, a.buffer
	}
	a.handleUnit(&a.unit)
	a.largestSize = max(a.largestSize-a.largestSize/1024, len(a.unit.data))
	if a.unit.buffer != nil {
		a.releaseBuffer()
	}
	a.unit = accessUnit{data: a.unit.data[:0], timestamp: a.timestamp, arrival: a.arrival}
	a.hasSlice, a.inFragment, a.marked, a.isEndPending = false, false, false, false
}

func (a *assembler) releaseBuffer() {
	a.buffer.Release()
	a.buffer, a.unit.data = nil, nil
}
