package rtpwriter

import (
	"bytes"
	"errors"
	"testing"

	"github.com/bluenviron/gortsplib/v5/pkg/format/rtph264"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/media"
)

func buildPackets() []byte {
	track := Track{PacketSize: 100, MarkerAt: EndOfFrame}
	return track.AppendFrame(nil, bytes.Repeat(media.AppendNALUnit(nil, bytes.Repeat([]byte{0x41}, 50)), 5), 0)
}

// countPackets counts the packets that third-party parsers accept and reject.
func countPackets(t *testing.T, packets []byte) (counts [2]int) {
	decoder := rtph264.Decoder{PacketizationMode: 1}
	require.NoError(t, decoder.Init())
	for len(packets) > 0 {
		var encoded []byte
		var packet rtp.Packet
		encoded, packets = CutPacket(packets)
		err := packet.Unmarshal(encoded[interleavedHeaderSize:])
		if err == nil {
			_, err = decoder.Decode(&packet)
		}
		if packet.Version == 2 && (err == nil || errors.Is(err, rtph264.ErrMorePacketsNeeded)) {
			counts[0]++
		} else {
			counts[1]++
		}
	}
	return counts
}

func TestEachDefectAffectsExactlyOnePacket(t *testing.T) {
	require.Equal(t, [2]int{5, 0}, countPackets(t, buildPackets()))
	require.Equal(t, [2]int{4, 0}, countPackets(t, DropPacket(buildPackets())))
	for defectIndex := range DefectCount {
		require.Equal(t, [2]int{4, 1}, countPackets(t, CorruptPacket(buildPackets(), defectIndex)), "defect %d", defectIndex)
	}
}
