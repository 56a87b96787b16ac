package simulator

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/simulation/rtpwriter"
)

const senderReportInterval = 2 * time.Second

type trackKind int

const (
	videoTrack trackKind = iota
	audioTrack
	metadataTrack
)

var trackFormats = [...]struct {
	name, mediaType, encoding string
	payloadType               byte
	clockRate                 int64
	// A track other than the video sends payload once in each packetInterval.
	packetInterval time.Duration
	payload        []byte
}{
	videoTrack: {"trackID=0", "video", "H264", 96, 90000, 0, nil},
	audioTrack: {"trackID=1", "audio", "PCMU", 0, 8000, 40 * time.Millisecond, bytes.Repeat([]byte{0xff}, 320)},
	metadataTrack: {"trackID=2", "application", "vnd.onvif.metadata", 107, 90000, 500 * time.Millisecond,
		[]byte(`<tt:MetadataStream xmlns:tt="http://www.onvif.org/ver10/schema"/>`)},
}

var markerBoundaries = map[MarkerBitMode]rtpwriter.Boundary{
	MarkerBitsCorrect:      rtpwriter.EndOfFrame,
	MarkerBitsMissing:      rtpwriter.EndOfStream,
	MarkerBitsEveryNALUnit: rtpwriter.EndOfNALUnit,
	MarkerBitsEveryPacket:  rtpwriter.EndOfPacket,
}

// listTracks returns the camera's tracks in the order of its SDP.
func (b *Behavior) listTracks() (kinds []trackKind) {
	if b.AudioTrack {
		kinds = append(kinds, audioTrack)
	}
	if b.MetadataTrack {
		kinds = append(kinds, metadataTrack)
	}
	return append(kinds, videoTrack)
}

func (b *Behavior) findTrack(name string) (trackKind, bool) {
	for _, kind := range b.listTracks() {
		if trackFormats[kind].name == name {
			return kind, true
		}
	}
	return 0, false
}

func (c *connection) buildSDP() []byte {
	lines := []string{
		"v=0", "o=- 0 0 IN IP4 0.0.0.0", "s=" + c.stream.camera.config.ID, "c=IN IP4 0.0.0.0", "t=0 0", "a=control:*",
	}
	if c.behavior.MalformedHeaders {
		lines = []string{
			"v=0", "o=- -1 IN IPV4", "s=", "c=IN", "b=AS:", "t=now-", "a=control:*", "a=range:npt=now--", "camera firmware 1.0",
		}
	}
	for _, kind := range c.behavior.listTracks() {
		format := trackFormats[kind]
		lines = append(lines,
			fmt.Sprintf("m=%s 0 RTP/AVP %d", format.mediaType, format.payloadType),
			fmt.Sprintf("a=rtpmap:%d %s/%d", format.payloadType, format.encoding, format.clockRate),
			"a=control:"+format.name)
	}
	parameters := fmt.Sprintf("a=fmtp:%d packetization-mode=1", trackFormats[videoTrack].payloadType)
	if c.behavior.ParameterSets != ParameterSetsStreamOnly {
		isWrong := c.behavior.ParameterSets == ParameterSetsWrongSDP
		sps, pps := c.stream.config.getFormat(c.describedChangedFormat != isWrong).EncodeParameterSets()
		parameters += fmt.Sprintf(";profile-level-id=%X;sprop-parameter-sets=%s,%s",
			sps[1:4], base64.StdEncoding.EncodeToString(sps), base64.StdEncoding.EncodeToString(pps))
	}
	return []byte(strings.Join(append(lines, parameters, ""), "\r\n"))
}

func (s *session) addTrack(kind trackKind, channel byte) *rtpwriter.Track {
	s.tracks[kind] = &rtpwriter.Track{
		Channel:        channel,
		PayloadType:    trackFormats[kind].payloadType,
		SSRC:           rand.Uint32(),
		SequenceNumber: uint16(rand.Uint32()),
		PacketSize:     s.behavior.PacketSize,
		MarkerAt:       markerBoundaries[s.behavior.MarkerBits],
		Aggregate:      s.behavior.AggregateNALUnits,
	}
	return s.tracks[kind]
}

// addUnsolicitedTracks gives each track that was not set up a free pair of channels.
func (s *session) addUnsolicitedTracks() {
	channel := 0
	isConflicting := func(track *rtpwriter.Track) bool {
		return track != nil && channel-1 <= int(track.Channel) && int(track.Channel) <= channel+1
	}
	for _, kind := range s.behavior.listTracks() {
		for slices.ContainsFunc(s.tracks[:], isConflicting) {
			channel += 2
		}
		if s.tracks[kind] == nil {
			s.addTrack(kind, byte(channel))
		}
	}
}

// sendAuxiliaryPackets sends the sender reports, audio and metadata that are due.
func (s *session) sendAuxiliaryPackets(state *timeline) error {
	var packets []byte
	isReportDue := !s.behavior.NoSenderReports && state.now >= s.nextReportTime
	if isReportDue {
		s.nextReportTime = state.now.Add(senderReportInterval)
	}
	for index, track := range s.tracks {
		kind := trackKind(index)
		if track != nil && isReportDue {
			packets = track.AppendSenderReport(packets, s.stream.camera.getWallTime(state),
				s.getTimestamp(state, state.now, kind))
		}
		if track == nil || kind == videoTrack {
			continue
		}
		dueTime := max(s.nextPacketTimes[kind], s.startedAt, state.now.Add(-s.behavior.BufferDuration))
		for ; dueTime <= state.now; dueTime = dueTime.Add(trackFormats[kind].packetInterval) {
			packets = track.AppendPacket(packets, trackFormats[kind].payload, s.getTimestamp(state, dueTime, kind))
		}
		s.nextPacketTimes[kind] = dueTime
	}
	return s.writeBytes(packets)
}
