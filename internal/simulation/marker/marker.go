// Package marker encodes the metadata that a simulated camera embeds in each frame, as an H.264
// "user data unregistered" SEI NAL unit. Only the simulator, the synthetic detector and the checker
// may import it: the rest of the pipeline must not know that a camera is simulated.
package marker

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"hash/fnv"
	"math"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
)

// RecipeSize is the length of Marker.Recipe in bytes.
const RecipeSize = 10

const (
	formatVersion = 1
	uuid          = "faircam.marker\xc4\x7e"

	// Offsets in the body, which follows the UUID. Integers are big-endian.
	flagsOffset    = 1
	cameraOffset   = 2
	sequenceOffset = 10
	timeOffset     = 18
	boxOffset      = 26
	recipeOffset   = 30
	checksumOffset = recipeOffset + RecipeSize
	bodySize       = checksumOffset + 4

	flagSubstream = 1
	flagKeyframe  = 2
	flagIntrusion = 4

	trailingBits = 0x80
)

var (
	// prefix is the NAL header (SEI), the payload type (5), the payload size and the UUID.
	prefix      = append([]byte{6, 5, byte(len(uuid) + bodySize)}, uuid...)
	crc32cTable = crc32.MakeTable(crc32.Castagnoli)
)

// Marker identifies one simulated frame and states what it shows.
type Marker struct {
	// CameraHash is HashCameraID of the camera's ID.
	CameraHash uint64
	Substream  bool
	// Sequence increases by one with each frame of a stream. It derives from the capture time, so
	// it continues across a restart of the simulator.
	Sequence uint64
	// CaptureTime is the true capture time on the simulator's clock. Clock faults do not alter it.
	CaptureTime clock.Time
	Keyframe    bool
	// Intrusion is true when the frame shows a figure past the platform edge.
	Intrusion bool
	// Box is the figure's x, y, width and height in 0..1, in steps of 1/255.
	Box [4]float64
	// Recipe holds the parameters from which the simulator regenerates the rest of the frame.
	Recipe [RecipeSize]byte
}

// HashCameraID returns the 64-bit FNV-1a hash of cameraID.
func HashCameraID(cameraID string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(cameraID))
	return hash.Sum64()
}

// Find returns the marker of a frame in the format of media.Frame.Data. Only parameter sets precede
// the marker, so the first 256 bytes of the frame are sufficient.
func Find(frameData []byte) (Marker, bool) {
	for nalUnit := range media.NALUnits(frameData) {
		if marker, ok := Parse(nalUnit); ok {
			return marker, true
		}
	}
	return Marker{}, false
}

// Parse decodes one NAL unit. It returns false unless nalUnit is a marker with a valid checksum.
func Parse(nalUnit []byte) (Marker, bool) {
	escaped, ok := bytes.CutPrefix(nalUnit, prefix)
	if !ok || len(escaped) > 2*bodySize {
		return Marker{}, false
	}
	body := bytes.ReplaceAll(escaped, []byte{0, 0, 3}, []byte{0, 0})
	if len(body) != bodySize+1 || body[0] != formatVersion || body[bodySize] != trailingBits ||
		binary.BigEndian.Uint32(body[checksumOffset:]) != crc32.Checksum(body[:checksumOffset], crc32cTable) {
		return Marker{}, false
	}
	marker := Marker{
		CameraHash:  binary.BigEndian.Uint64(body[cameraOffset:]),
		Substream:   body[flagsOffset]&flagSubstream != 0,
		Sequence:    binary.BigEndian.Uint64(body[sequenceOffset:]),
		CaptureTime: clock.Time(binary.BigEndian.Uint64(body[timeOffset:])),
		Keyframe:    body[flagsOffset]&flagKeyframe != 0,
		Intrusion:   body[flagsOffset]&flagIntrusion != 0,
		Recipe:      [RecipeSize]byte(body[recipeOffset:]),
	}
	for index := range marker.Box {
		marker.Box[index] = float64(body[boxOffset+index]) / 255
	}
	return marker, true
}

// AppendNALUnit appends the marker to buffer as one NAL unit, without a length prefix.
func (m *Marker) AppendNALUnit(buffer []byte) []byte {
	body := append(make([]byte, 0, bodySize), formatVersion, m.encodeFlags())
	body = binary.BigEndian.AppendUint64(body, m.CameraHash)
	body = binary.BigEndian.AppendUint64(body, m.Sequence)
	body = binary.BigEndian.AppendUint64(body, uint64(m.CaptureTime))
	for _, coordinate := range m.Box {
		body = append(body, byte(math.Round(min(max(coordinate, 0), 1)*255)))
	}
	body = append(body, m.Recipe[:]...)
	body = binary.BigEndian.AppendUint32(body, crc32.Checksum(body, crc32cTable))
	return append(AppendEscaped(append(buffer, prefix...), body), trailingBits)
}

func (m *Marker) encodeFlags() (flags byte) {
	if m.Substream {
		flags |= flagSubstream
	}
	if m.Keyframe {
		flags |= flagKeyframe
	}
	if m.Intrusion {
		flags |= flagIntrusion
	}
	return flags
}

// AppendEscaped appends payload to buffer with H.264 emulation prevention bytes. Zero bytes at the
// end of buffer are not taken into account.
func AppendEscaped(buffer, payload []byte) []byte {
	zeroCount := 0
	for _, value := range payload {
		if zeroCount >= 2 && value <= 3 {
			buffer, zeroCount = append(buffer, 3), 0
		}
		buffer = append(buffer, value)
		zeroCount++
		if value != 0 {
			zeroCount = 0
		}
	}
	return buffer
}
