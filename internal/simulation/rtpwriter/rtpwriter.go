// Package rtpwriter builds the RTP and RTCP packets of a simulated camera, interleaved for RTSP
// over TCP (RFC 2326 section 10.12), with the H.264 payload format of RFC 6184.
package rtpwriter

import (
	"encoding/binary"
	"time"

	"github.com/faircam/faircam/internal/media"
)

const (
	interleavedHeaderSize = 4
	rtpHeaderSize         = 12
	payloadOffset         = interleavedHeaderSize + rtpHeaderSize

	typeSTAPA     = 24
	typeFUA       = 28
	fragmentStart = 0x80
	fragmentEnd   = 0x40
	markerBit     = 0x80

	// ntpEpochOffset is the number of seconds from 1900 to 1970.
	ntpEpochOffset = 2_208_988_800
)

// Boundary classifies the end of a packet. Each value implies the lower ones.
type Boundary int

// Packet boundaries.
const (
	EndOfPacket Boundary = iota
	EndOfNALUnit
	EndOfFrame
	EndOfStream // no packet reaches it
)

// Track holds the state of one RTP stream.
type Track struct {
	Channel        byte // interleaved channel of RTP; RTCP uses the next
	PayloadType    byte
	SSRC           uint32
	SequenceNumber uint16 // of the next packet
	// PacketSize is the largest packet that AppendFrame produces, RTP header included.
	PacketSize int
	// MarkerAt is the lowest boundary at which a packet has the marker bit.
	MarkerAt Boundary
	// Aggregate sends NAL units that fit a packet in STAP-A packets.
	Aggregate bool

	packetCount uint32
	octetCount  uint32
}

func (t *Track) beginPacket(buffer []byte, timestamp uint32) []byte {
	buffer = append(buffer, '$', t.Channel, 0, 0, 0x80, t.PayloadType, byte(t.SequenceNumber>>8), byte(t.SequenceNumber))
	t.SequenceNumber++
	return binary.BigEndian.AppendUint64(buffer, uint64(timestamp)<<32|uint64(t.SSRC))
}

// endPacket completes the packet that starts at offset and ends with buffer.
func (t *Track) endPacket(buffer []byte, offset int, boundary Boundary) []byte {
	packet := buffer[offset:]
	binary.BigEndian.PutUint16(packet[2:], uint16(len(packet)-interleavedHeaderSize))
	if boundary >= t.MarkerAt {
		packet[interleavedHeaderSize+1] |= markerBit
	}
	t.packetCount++
	t.octetCount += uint32(len(packet) - payloadOffset)
	return buffer
}

// AppendPacket appends one packet that holds a whole frame of any payload format.
func (t *Track) AppendPacket(buffer, payload []byte, timestamp uint32) []byte {
	return t.endPacket(append(t.beginPacket(buffer, timestamp), payload...), len(buffer), EndOfFrame)
}

// AppendFrame appends the packets of an H.264 frame in the format of media.Frame.Data.
func (t *Track) AppendFrame(buffer, frameData []byte, timestamp uint32) []byte {
	remainingSize, aggregateOffset := len(frameData), -1
	for nalUnit := range media.NALUnits(frameData) {
		boundary := EndOfNALUnit
		remainingSize -= 4 + len(nalUnit)
		if remainingSize == 0 {
			boundary = EndOfFrame
		}
		if aggregateOffset >= 0 && len(buffer)-aggregateOffset-interleavedHeaderSize+2+len(nalUnit) > t.PacketSize {
			buffer, aggregateOffset = t.endPacket(buffer, aggregateOffset, EndOfNALUnit), -1
		}
		switch {
		case t.Aggregate && rtpHeaderSize+3+len(nalUnit) <= t.PacketSize:
			if aggregateOffset < 0 {
				buffer, aggregateOffset = append(t.beginPacket(buffer, timestamp), typeSTAPA), len(buffer)
			}
			buffer[aggregateOffset+payloadOffset] = max(buffer[aggregateOffset+payloadOffset], nalUnit[0]&0x60|typeSTAPA)
			buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(len(nalUnit))), nalUnit...)
		case rtpHeaderSize+len(nalUnit) <= t.PacketSize:
			buffer = t.endPacket(append(t.beginPacket(buffer, timestamp), nalUnit...), len(buffer), boundary)
		default:
			buffer = t.appendFragments(buffer, nalUnit, timestamp, fragmentStart, boundary)
		}
	}
	if aggregateOffset >= 0 {
		buffer = t.endPacket(buffer, aggregateOffset, EndOfFrame)
	}
	return buffer
}

// AppendUnfinishedFragments appends size bytes of a NAL unit that never ends.
func (t *Track) AppendUnfinishedFragments(buffer []byte, size int, timestamp uint32, isFirst bool) []byte {
	nalUnit, flags := make([]byte, size+2), byte(0)
	for index := range nalUnit {
		nalUnit[index] = 0x41 // also a valid NAL header
	}
	if isFirst {
		flags = fragmentStart
	}
	return t.appendFragments(buffer, nalUnit, timestamp, flags, EndOfPacket)
}

// appendFragments appends FU-A packets. flags are those of the first, lastBoundary that of the last.
func (t *Track) appendFragments(buffer, nalUnit []byte, timestamp uint32, flags byte, lastBoundary Boundary) []byte {
	for rest := nalUnit[1:]; len(rest) > 0; flags = 0 {
		offset, size, boundary := len(buffer), min(len(rest), t.PacketSize-rtpHeaderSize-2), EndOfPacket
		if size == len(rest) && lastBoundary >= EndOfNALUnit {
			flags, boundary = flags|fragmentEnd, lastBoundary
		}
		buffer = append(t.beginPacket(buffer, timestamp), nalUnit[0]&0xe0|typeFUA, flags|nalUnit[0]&0x1f)
		buffer, rest = t.endPacket(append(buffer, rest[:size]...), offset, boundary), rest[size:]
	}
	return buffer
}

// AppendSenderReport appends a compound RTCP packet (RFC 3550): a sender report that maps timestamp
// to wallTime, and the CNAME.
func (t *Track) AppendSenderReport(buffer []byte, wallTime time.Time, timestamp uint32) []byte {
	buffer = append(buffer, '$', t.Channel+1, 0, 44, 0x80, 200, 0, 6)
	fraction := uint32(uint64(wallTime.Nanosecond()) << 32 / 1e9)
	for _, field := range []uint32{
		t.SSRC, uint32(wallTime.Unix() + ntpEpochOffset), fraction, timestamp, t.packetCount, t.octetCount,
	} {
		buffer = binary.BigEndian.AppendUint32(buffer, field)
	}
	buffer = binary.BigEndian.AppendUint32(append(buffer, 0x81, 202, 0, 3), t.SSRC)
	return append(buffer, "\x01\x05ipcam\x00"...)
}

// CutPacket splits complete interleaved packets after the first one.
func CutPacket(packets []byte) (packet, rest []byte) {
	size := interleavedHeaderSize + int(binary.BigEndian.Uint16(packets[2:]))
	return packets[:size], packets[size:]
}
