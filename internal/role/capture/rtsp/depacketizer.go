package rtsp

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

// Payload structures of RFC 6184 (H.264) and RFC 7798 (H.265). Units must be sent in decoding order.
const (
	h264Aggregation          = 24
	h264OrderedAggregation   = 25
	h264Fragmentation        = 28
	h264OrderedFragmentation = 29
	decodingOrderSize        = 2
	h265Aggregation          = 48
	h265Fragmentation        = 49
	fragmentStartFlag        = 0x80
	fragmentEndFlag          = 0x40
	forbiddenBit             = 0x80
)

var startCode = []byte{0, 0, 1}

// depacketizer unpacks the NAL units of RTP packets into an assembler.
type depacketizer struct {
	assembler
	sequence         sequenceTracker
	hasDecodingOrder bool
	// ignoredCount counts the packets and NAL units that are no part of the video.
	ignoredCount int
	// followsUnknownBytes is true until the next packet.
	followsUnknownBytes bool
}

func (d *depacketizer) addPacket(packet *rtpPacket, arrival clock.Time) {
	discontinuous, skipped := d.sequence.observeSequence(packet.sequence)
	if d.followsUnknownBytes && skipped { // The previous packet was cut short, and ends with the start of the next.
		d.markCorrupt()
	}
	d.followsUnknownBytes = false
	if !discontinuous && (len(packet.payload) == 0 || d.isIgnored(packet.payload, true)) {
		return
	}
	d.beginPacket(packet.timestamp, arrival, discontinuous, skipped)
	if !d.isIgnored(packet.payload, true) && !d.unpackPayload(packet.payload) {
		d.markCorrupt()
	}
	d.endPacket(packet.marker)
}

// isIgnored reports whether a payload or NAL unit is one that a receiver discards without harm to the picture:
// an unspecified type (RFC 6184 section 5.4, RFC 7798 section 6), a further H.265 layer, or a damaged SEI.
func (d *depacketizer) isIgnored(data []byte, isPayload bool) (isIgnored bool) {
	if len(data) < bitstream.GetHeaderSize(d.codec) || len(data) > 1 && data[0] == 0 && data[1] == 0 {
		return false
	}
	if d.codec == media.H265 {
		unitType := data[0] >> 1 & 0x3f
		isIgnored = unitType > h265Fragmentation || !isPayload && unitType >= h265Aggregation || data[0]&1 != 0 ||
			data[1]>>3 != 0
	} else {
		unitType := data[0] & 0x1f
		isIgnored = unitType == 0 || unitType > h264OrderedFragmentation || !isPayload && unitType >= h264Aggregation
	}
	if isIgnored || data[0]&forbiddenBit != 0 && bitstream.GetKind(d.codec, data[0]) == bitstream.KindSEI {
		d.ignoredCount++
		return true
	}
	return false
}

// unpackPayload reports whether the payload is well formed.
func (d *depacketizer) unpackPayload(payload []byte) bool {
	switch {
	case len(payload) < bitstream.GetHeaderSize(d.codec) || payload[0]&forbiddenBit != 0:
		return false
	case len(payload) > 1 && payload[0] == 0 && payload[1] == 0:
		return bytes.HasPrefix(bytes.TrimLeft(payload, "\x00"), []byte{1}) && d.addByteStream(payload)
	case d.codec == media.H265:
		return d.unpackH265(payload)
	default:
		return d.unpackH264(payload)
	}
}

func (d *depacketizer) unpackH264(payload []byte) bool {
	switch packetType := payload[0] & 0x1f; {
	case packetType == h264Fragmentation && len(payload) >= 2:
		return d.addFragment(payload[1], []byte{payload[0]&0xe0 | payload[1]&0x1f}, payload[2:])
	case packetType == h264Aggregation:
		return d.unpackAggregation(payload[1:], 0)
	case packetType == h264OrderedFragmentation && len(payload) >= 2+decodingOrderSize:
		return d.addFragment(payload[1], []byte{payload[0]&0xe0 | payload[1]&0x1f}, payload[2+decodingOrderSize:])
	case packetType == h264OrderedAggregation && len(payload) >= 1+decodingOrderSize:
		return d.unpackAggregation(payload[1+decodingOrderSize:], 0)
	case packetType > h264Aggregation:
		return false
	default:
		return d.addNALUnit(payload)
	}
}

func (d *depacketizer) unpackH265(payload []byte) bool {
	separatorSize := 0
	if d.hasDecodingOrder {
		offset, isFragment := 2, payload[0]>>1 == h265Fragmentation
		if isFragment {
			offset++
		}
		if len(payload) >= offset+decodingOrderSize && (!isFragment || payload[2]&fragmentStartFlag != 0) {
			payload, separatorSize = slices.Concat(payload[:offset], payload[offset+decodingOrderSize:]), 1
		}
	}
	switch packetType := payload[0] >> 1; {
	case packetType == h265Fragmentation && len(payload) >= 3:
		return d.addFragment(payload[2], []byte{payload[0]&0x01 | payload[2]&0x3f<<1, payload[1]}, payload[3:])
	case packetType == h265Aggregation:
		return d.unpackAggregation(payload[2:], separatorSize)
	case packetType == h265Fragmentation:
		return false
	default:
		return d.addNALUnit(payload)
	}
}

// unpackAggregation skips separatorSize bytes between two units.
func (d *depacketizer) unpackAggregation(units []byte, separatorSize int) bool {
	for len(units) >= 2 {
		size := int(binary.BigEndian.Uint16(units))
		units = units[2:]
		if size > len(units) || size > 0 && !d.isIgnored(units[:size], false) && !d.addNALUnit(units[:size]) {
			return false
		}
		units = units[min(size+separatorSize, len(units)):]
	}
	return len(units) == 0 || units[0] == 0
}

// splitByteStream iterates over the NAL units of data that are separated by start codes.
func splitByteStream(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for nalUnit := range bytes.SplitSeq(data, startCode) {
			nalUnit = bytes.TrimRight(nalUnit, "\x00")
			if len(nalUnit) > 0 && !yield(nalUnit) {
				return
			}
		}
	}
}
