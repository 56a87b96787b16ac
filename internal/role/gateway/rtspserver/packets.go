package rtspserver

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"

	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

const (
	payloadType = 96
	clockRate   = 90000
)

type payloadEncoder interface {
	Encode(nalUnits [][]byte) ([]*rtp.Packet, error)
}

// packetizer turns frames into interleaved RTP packets.
type packetizer struct {
	codec       media.Codec
	encoder     payloadEncoder
	description []byte
	channel     byte
	output      []byte
}

func newPacketizer(parameters *media.Parameters) (p *packetizer, err error) {
	p = &packetizer{codec: parameters.Codec}
	track := &description.Media{Type: description.MediaTypeVideo, Control: trackControl}
	if parameters.Codec == media.H265 {
		h265 := &format.H265{PayloadTyp: payloadType, VPS: parameters.VPS, SPS: parameters.SPS, PPS: parameters.PPS}
		track.Formats = []format.Format{h265}
		p.encoder, err = h265.CreateEncoder()
	} else {
		h264 := &format.H264{PayloadTyp: payloadType, SPS: parameters.SPS, PPS: parameters.PPS, PacketizationMode: 1}
		track.Formats = []format.Format{h264}
		p.encoder, err = h264.CreateEncoder()
	}
	if err == nil {
		p.description, err = description.Session{Medias: []*description.Media{track}}.Marshal()
	}
	return p, err
}

// encodeFrame returns bytes that are valid until its next call.
func (p *packetizer) encodeFrame(frame media.Frame) ([]byte, error) {
	if frame.Parameters.Codec != p.codec {
		return nil, fmt.Errorf("the camera switched from %v to %v", p.codec, frame.Parameters.Codec)
	}
	if frame.Keyframe {
		frame.Data, frame.Buffer = bitstream.AppendSelfContained(nil, frame), nil
	}
	packets, err := p.encoder.Encode(slices.Collect(media.NALUnits(frame.Data)))
	if err != nil {
		return nil, err
	}
	p.output = p.output[:0]
	for _, packet := range packets {
		packet.Timestamp = uint32(frame.GetPresentationTime().Std().UnixMicro() * (clockRate / 10_000) / int64(
			time.Second/time.Microsecond/10_000))
		size := packet.MarshalSize()
		p.output = slices.Grow(binary.BigEndian.AppendUint16(append(p.output, '$', p.channel), uint16(size)), size)
		if _, err := packet.MarshalTo(p.output[len(p.output):cap(p.output)]); err != nil {
			return nil, err
		}
		p.output = p.output[:len(p.output)+size]
	}
	return p.output, nil
}
