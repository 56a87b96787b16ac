package rtsp

import (
	"encoding/binary"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/role/capture/mediaclock"
)

// RFC 3550 sections 5.1 and 6.4.1.
const (
	rtpVersion              = 2
	rtpHeaderSize           = 12
	rtpPaddingFlag          = 0x20
	rtpExtensionFlag        = 0x10
	rtpMarkerFlag           = 0x80
	rtcpTypeSenderReport    = 200
	videoClockRate          = 90000
	firstDynamicPayloadType = 96
	rtcpSenderInfoEnd       = 20
	ntpToUnixSeconds        = 2208988800
)

type rtpPacket struct {
	payload     []byte
	timestamp   uint32
	ssrc        uint32
	sequence    uint16
	payloadType uint8
	marker      bool
}

// parse decodes an RTP packet in place and reports whether it is well formed.
func (p *rtpPacket) parse(data []byte) bool {
	if len(data) < rtpHeaderSize || data[0]>>6 != rtpVersion {
		return false
	}
	start, end := rtpHeaderSize+4*int(data[0]&0x0f), len(data)
	if data[0]&rtpExtensionFlag != 0 {
		if start+4 > end {
			return false
		}
		start += 4 + 4*int(binary.BigEndian.Uint16(data[start+2:]))
	}
	if data[0]&rtpPaddingFlag != 0 {
		end -= int(data[end-1])
	}
	if start > end {
		return false
	}
	p.payload, p.payloadType, p.marker = data[start:end], data[1]&^rtpMarkerFlag, data[1]&rtpMarkerFlag != 0
	p.sequence, p.timestamp = binary.BigEndian.Uint16(data[2:]), binary.BigEndian.Uint32(data[4:])
	p.ssrc = binary.BigEndian.Uint32(data[8:])
	return true
}

// receiverReport is an RTCP compound packet: a receiver report without blocks, and the CNAME "faircam".
var receiverReport = []byte("\x80\xc9\x00\x01fcam\x81\xca\x00\x04fcam\x01\x07faircam\x00\x00\x00")

// findSenderReport returns a compound RTCP packet from its first sender report on, or nil.
func findSenderReport(data []byte) []byte {
	for len(data) >= rtcpSenderInfoEnd && data[1] != rtcpTypeSenderReport {
		data = data[min(4+4*int(binary.BigEndian.Uint16(data[2:])), len(data)):]
	}
	if len(data) < rtcpSenderInfoEnd {
		return nil
	}
	return data
}

// parseSenderReport decodes the sender report at the start of data.
func parseSenderReport(data []byte, arrival clock.Time) (mediaclock.SenderReport, bool) {
	if len(data) < rtcpSenderInfoEnd || data[0]>>6 != rtpVersion || data[1] != rtcpTypeSenderReport {
		return mediaclock.SenderReport{}, false
	}
	return mediaclock.SenderReport{
		Timestamp: binary.BigEndian.Uint32(data[16:]), CameraTime: parseNTPTime(data[8:]), Arrival: arrival,
	}, true
}

func parseNTPTime(data []byte) clock.Time {
	// The subtraction wraps, which extends the NTP era that ends in 2036.
	seconds := time.Duration(binary.BigEndian.Uint32(data)-ntpToUnixSeconds) * time.Second
	return clock.Time(seconds + time.Duration(binary.BigEndian.Uint32(data[4:]))*time.Second>>32)
}

// sequenceTracker finds skipped RTP sequence numbers. Some cameras do not number packets on TCP, so it ignores the
// numbers while most are wrong in a way that no loss explains.
type sequenceTracker struct {
	started  bool
	next     uint16
	resumeAt uint16 // where the numbers continue after resent packets
	rewound  bool
	penalty  int
	lastSkip uint16
	// runLength counts consecutive packets. It stays at numberedRunLength, which proves that the camera numbers them.
	runLength int
}

// observeSequence reports whether sequence does not follow the previous packet, and whether that is
// because packets were skipped rather than resent.
func (t *sequenceTracker) observeSequence(sequence uint16) (discontinuous, skipped bool) {
	const penaltyPerError, maxTrustedPenalty, numberedRunLength, maxPlausibleSkip = 2, 64, 32, 200
	expected, started := t.next, t.started
	t.next, t.started = sequence+1, true
	if sequence == expected || !started {
		t.penalty, t.lastSkip, t.runLength = max(t.penalty-1, 0), 0, min(t.runLength+1, numberedRunLength)
		t.rewound = t.rewound && sequence != t.resumeAt
		return false, false
	}
	skip := sequence - expected
	isLoss := int16(skip) > 0
	if t.runLength < numberedRunLength {
		isLoss, t.runLength = skip <= maxPlausibleSkip && skip != t.lastSkip, 0
	}
	if t.lastSkip = skip; isLoss {
		t.penalty = max(t.penalty-1, 0)
	} else {
		t.penalty = min(t.penalty+penaltyPerError, 2*maxTrustedPenalty)
	}
	if t.penalty > maxTrustedPenalty && (!isLoss || t.runLength < numberedRunLength) {
		return false, false
	}
	if int16(sequence-expected) < 0 {
		if !t.rewound {
			t.rewound, t.resumeAt = true, expected
		}
		return true, false
	}
	skipped = !t.rewound || sequence != t.resumeAt
	t.rewound = false
	return true, skipped
}
