package rtsp

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

// Payload structures of RFC 6184 (H.264, non-interleaved mode) and RFC 7798 (H.265).
const (
	h264Aggregation   = 24
	h264Fragmentation = 28
	h265Aggregation   = 48
	h265Fragmentation = 49
	fragmentStartFlag = 0x80
	fragmentEndFlag   = 0x40
	forbiddenBit      = 0x80
)

var startCode = []byte{0, 0, 1}

// depacketizer unpacks the NAL units of RTP packets into an assembler.
type depacketizer struct {
	assembler
	sequence sequenceTracker
}

func (d *depacketizer) addPacket(packet *rtpPacket, arrival clock.Time) {
	discontinuous, skipped := d.sequence.observeSequence(packet.sequence)
	if len(packet.payload) == 0 && !discontinuous {
		return // padding only
	}
	d.beginPacket(packet.timestamp, arrival, discontinuous, skipped)
	if !d.unpackPayload(packet.payload) {
		d.markCorrupt()
	}
	d.endPacket(packet.marker)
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
		return d.unpackAggregation(payload[1:])
	case packetType == 0 || packetType > h264Aggregation:
		return false
	default:
		return d.addNALUnit(payload)
	}
}

func (d *depacketizer) unpackH265(payload []byte) bool {
	switch packetType := payload[0] >> 1; {
	case packetType == h265Fragmentation && len(payload) >= 3:
		return d.addFragment(payload[2], []byte{payload[0]&0x01 | payload[2]&0x3f<<1, payload[1]}, payload[3:])
	case packetType == h265Aggregation:
		return d.unpackAggregation(payload[2:])
	case packetType == h265Fragmentation:
		return false
	default:
		return d.addNALUnit(payload)
	}
}

func (d *depacketizer) unpackAggregation(units []byte) bool {
	for len(units) >= 2 {
		size := int(binary.BigEndian.Uint16(units))
		units = units[2:]
		if size > len(units) || size > 0 && !d.addNALUnit(units[:size]) {
			return false
		}
		units = units[size:]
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
