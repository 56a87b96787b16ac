package rtsp

import (
	"bytes"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// A new source replaces the current one after that has been silent for minSourceSilence, or for 2.5 frame
	// intervals. Before the first packet, the source that SETUP declared gets declaredSourceTimeout.
	minSourceSilence      = minSilenceTimeout / 2
	declaredSourceTimeout = 200 * time.Millisecond
	maxForeignSourceCount = 16
)

// sourceFilter passes on the packets of one RTP source (RFC 3550 section 8.2). Cameras change and misreport their
// SSRC, so another source is buffered: it is foreign if the current one continues, and otherwise its successor.
type sourceFilter struct {
	handlePacket func(*rtpPacket, clock.Time)

	ssrc                uint32
	isDeclared, isKnown bool
	next                uint16 // sequence number
	timestamp           uint32
	foreign             []uint32
	buffered            []bufferedPacket
	bufferedSize        int
}

type bufferedPacket struct {
	rtpPacket
	arrival clock.Time
}

func (f *sourceFilter) isForeign(ssrc uint32) bool { return slices.Contains(f.foreign, ssrc) }

// addPacket returns false if it discards this packet or buffered ones.
func (f *sourceFilter) addPacket(packet *rtpPacket, arrival clock.Time) (isClean bool) {
	distance := int32(packet.timestamp - f.timestamp)
	continues := f.isKnown && len(f.buffered) == 0 && packet.sequence == f.next && max(distance, -distance) < videoClockRate
	switch {
	case f.isForeign(packet.ssrc):
		return false
	case packet.ssrc == f.ssrc || continues || !f.isKnown && !f.isDeclared:
		isClean = len(f.buffered) == 0
		for _, discarded := range f.buffered {
			if !f.isForeign(discarded.ssrc) && len(f.foreign) < maxForeignSourceCount {
				f.foreign = append(f.foreign, discarded.ssrc)
			}
		}
		f.buffered, f.bufferedSize = nil, 0
		f.acceptPacket(packet, arrival)
		return isClean
	default:
		copied := bufferedPacket{*packet, arrival}
		copied.payload = bytes.Clone(packet.payload)
		f.buffered, f.bufferedSize = append(f.buffered, copied), f.bufferedSize+rtpHeaderSize+len(packet.payload)
		return true
	}
}

func (f *sourceFilter) acceptPacket(packet *rtpPacket, arrival clock.Time) {
	f.ssrc, f.isKnown, f.next, f.timestamp = packet.ssrc, true, packet.sequence+1, packet.timestamp
	f.handlePacket(packet, arrival)
}

// switchIfSilent makes the first buffered packet's source the current one, if the current one has ended.
func (f *sourceFilter) switchIfSilent(now clock.Time, frameInterval time.Duration) {
	timeout := declaredSourceTimeout
	if f.isKnown {
		timeout = max(minSourceSilence, frameInterval*5/2)
	}
	if len(f.buffered) == 0 || now.Sub(f.buffered[0].arrival) < timeout && f.bufferedSize < maxBufferedSize {
		return
	}
	buffered := f.buffered
	f.buffered, f.bufferedSize = nil, 0
	f.acceptPacket(&buffered[0].rtpPacket, buffered[0].arrival)
	for index := range buffered[1:] {
		f.addPacket(&buffered[1+index].rtpPacket, buffered[1+index].arrival)
	}
}

// timestampScaler converts timestamps from the clock rate that the SDP declares to videoClockRate.
type timestampScaler struct {
	clockRate int64
	latest    uint32
	elapsed   int64 // ticks at clockRate until latest
}

func (s *timestampScaler) convertTimestamp(timestamp uint32) uint32 {
	if s.clockRate == videoClockRate || s.clockRate == 0 {
		return timestamp
	}
	s.elapsed, s.latest = s.elapsed+int64(int32(timestamp-s.latest)), timestamp
	return uint32(s.elapsed/s.clockRate*videoClockRate + s.elapsed%s.clockRate*videoClockRate/s.clockRate)
}
