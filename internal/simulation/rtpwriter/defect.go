package rtpwriter

import (
	"encoding/binary"
	"slices"
)

// defects turn a valid RTP header into an invalid packet. A conforming depacketizer can detect each
// of them, so none of them can lead to a recorded frame with wrong bytes.
var defects = [...]func(header []byte) []byte{
	func(header []byte) []byte { return header[:5] },                                          // truncated header
	func(header []byte) []byte { header[0] = 0x40; return append(header, 0x41, 1) },           // version 1
	func(header []byte) []byte { header[0] |= 0x20; return append(header, 0x41, 200) },        // padding too long
	func(header []byte) []byte { header[0] |= 0x10; return append(header, 0, 0, 0xff, 0xff) }, // extension too long
	func(header []byte) []byte { header[0] |= 0x0f; return append(header, 0x41, 1) },          // missing CSRC list
	func(header []byte) []byte { return append(header, typeSTAPA, 0xff, 0xff, 0x41) },         // unit too long
	func(header []byte) []byte { return append(header, typeFUA) },                             // missing FU header
}

// DefectCount is the number of ways in which CorruptPacket makes a packet invalid.
const DefectCount = len(defects)

// FindMiddlePacket returns the bounds of the packet that contains the middle byte of packets.
func FindMiddlePacket(packets []byte) (start, end int) {
	for end <= len(packets)/2 {
		packet, _ := CutPacket(packets[end:])
		start, end = end, end+len(packet)
	}
	return start, end
}

// DropPacket removes one packet from the packets of a frame, in place.
func DropPacket(packets []byte) []byte {
	start, end := FindMiddlePacket(packets)
	return slices.Delete(packets, start, end)
}

// CorruptPacket makes one of the packets of a frame invalid, in place, and keeps the interleaved
// framing intact. defectIndex is in 0..DefectCount-1.
func CorruptPacket(packets []byte, defectIndex int) []byte {
	start, end := FindMiddlePacket(packets)
	replacement := defects[defectIndex](slices.Clone(packets[start+interleavedHeaderSize : start+payloadOffset]))
	binary.BigEndian.PutUint16(packets[start+2:], uint16(len(replacement)))
	return slices.Replace(packets, start+interleavedHeaderSize, end, replacement...)
}
