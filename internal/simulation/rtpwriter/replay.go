package rtpwriter

import (
	"encoding/binary"
	"slices"
	"time"
)

// ReplayFlags are the bits C, E and T of ONVIF's replay extension.
type ReplayFlags struct{ IsCleanPoint, EndsSection, IsTerminal bool }

// AddReplayExtension returns a copy of an interleaved packet with the header extension 0xABAC.
func AddReplayExtension(packet []byte, wallTime time.Time, flags ReplayFlags) []byte {
	const extensionBit = 0x10
	var bits byte
	for bit, isSet := range map[byte]bool{0x80: flags.IsCleanPoint, 0x40: flags.EndsSection, 0x10: flags.IsTerminal} {
		if isSet {
			bits |= bit
		}
	}
	extension := binary.BigEndian.AppendUint32([]byte{0xAB, 0xAC, 0, 3}, uint32(wallTime.Unix()+ntpEpochOffset))
	extension = append(binary.BigEndian.AppendUint32(extension, uint32(uint64(wallTime.Nanosecond())<<32/1e9)), bits, 0, 0, 0)
	extended := slices.Concat(packet[:payloadOffset], extension, packet[payloadOffset:])
	extended[interleavedHeaderSize] |= extensionBit
	binary.BigEndian.PutUint16(extended[2:], uint16(len(extended)-interleavedHeaderSize))
	return extended
}
