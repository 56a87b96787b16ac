package content

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/faircam/faircam/internal/simulation/avc"
	"github.com/faircam/faircam/internal/simulation/marker"
)

const (
	lengthPrefixSize = 4
	// paddingOverhead is the length prefix, NAL header, payload type, last size byte and trailing bits.
	paddingOverhead = lengthPrefixSize + 4
	// minPaddingSize is the length of the UUID with which a user data SEI payload begins.
	minPaddingSize = 16
)

var verificationBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Generator produces and verifies the frames of one seed. It is safe for concurrent use.
type Generator struct {
	paddingCipher cipher.Block
}

// NewGenerator returns the generator for seed.
func NewGenerator(seed uint64) *Generator {
	paddingCipher, err := aes.NewCipher(binary.BigEndian.AppendUint64([]byte("faircam1"), seed))
	if err != nil {
		panic(err) // The key always has 16 bytes.
	}
	return &Generator{paddingCipher: paddingCipher}
}

// AppendFrame appends frame to buffer in the format of media.Frame.Data. A keyframe begins with its
// parameter sets if includeParameterSets is true; the remaining bytes do not depend on that.
func (g *Generator) AppendFrame(buffer []byte, frame *Frame, includeParameterSets bool) []byte {
	set := getPictureSet(frame.Format, frame.CameraHash)
	pictureSlices, paddingSize := set.transitions[frame.PreviousFigure][frame.Figure], frame.Size
	switch frame.getSliceType() {
	case avc.SliceIDR:
		pictureSlices, paddingSize = set.keyframes[frame.Figure], paddingSize-len(set.parameterSets)
		if includeParameterSets {
			buffer = append(buffer, set.parameterSets...)
		}
	case avc.SliceB:
		pictureSlices = set.bFrame
	}

	markerOffset, frameMarker := len(buffer), frame.buildMarker(set.boxes[frame.Figure])
	buffer = endNALUnit(frameMarker.AppendNALUnit(beginNALUnit(buffer)), markerOffset)
	paddingSize -= len(buffer) - markerOffset
	if set.overlay != nil {
		paddingSize -= lengthPrefixSize + set.overlay.estimateSize(frame)
	}
	for _, slice := range pictureSlices {
		paddingSize -= lengthPrefixSize + slice.GetSize()
	}
	buffer = g.appendPadding(buffer, frame, paddingSize)

	if set.overlay != nil {
		buffer = endNALUnit(set.overlay.appendNALUnit(beginNALUnit(buffer), frame), len(buffer))
	}
	for _, slice := range pictureSlices {
		buffer = endNALUnit(slice.AppendNALUnit(beginNALUnit(buffer), frame.getCounters()), len(buffer))
	}
	return buffer
}

// beginNALUnit reserves a length prefix.
func beginNALUnit(buffer []byte) []byte { return append(buffer, 0, 0, 0, 0) }

// endNALUnit fills in the length prefix at prefixOffset.
func endNALUnit(buffer []byte, prefixOffset int) []byte {
	binary.BigEndian.PutUint32(buffer[prefixOffset:], uint32(len(buffer)-prefixOffset-lengthPrefixSize))
	return buffer
}

// appendPadding appends a user data SEI NAL unit of about totalSize bytes of AES-CTR key stream.
func (g *Generator) appendPadding(buffer []byte, frame *Frame, totalSize int) []byte {
	payloadSize := (totalSize - paddingOverhead) * 255 / 256
	if payloadSize < minPaddingSize {
		return buffer
	}
	prefixOffset := len(buffer)
	buffer = append(beginNALUnit(slices.Grow(buffer, totalSize)), 6, 5)
	for range payloadSize / 255 {
		buffer = append(buffer, 255)
	}
	buffer = append(buffer, byte(payloadSize%255))

	// A frame uses fewer than 1<<20 counter values, so no two frames of a camera share one.
	payloadOffset, firstCounter := len(buffer), frame.Sequence<<21
	if frame.Substream {
		firstCounter |= 1 << 20
	}
	buffer = buffer[:payloadOffset+payloadSize]
	payload := buffer[payloadOffset:]
	binary.BigEndian.PutUint64(payload, frame.CameraHash)
	binary.BigEndian.PutUint64(payload[8:], firstCounter)
	keyStream := cipher.NewCTR(g.paddingCipher, payload[:aes.BlockSize])
	clear(payload)
	keyStream.XORKeyStream(payload, payload)
	replaceZeroPairs(buffer[payloadOffset-1:]) // The last size byte can be zero too.
	return endNALUnit(append(buffer, 0x80), prefixOffset)
}

// replaceZeroPairs overwrites the second of any two consecutive zero bytes, so that data needs no
// emulation prevention.
func replaceZeroPairs(data []byte) {
	for {
		index := bytes.Index(data, []byte{0, 0})
		if index < 0 {
			return
		}
		data[index+1] = 0xff
		data = data[index+2:]
	}
}

// VerifyFrame regenerates the frame that the marker in frameData describes, and compares every byte.
// It returns the marker, if there is one, even with an error.
func (g *Generator) VerifyFrame(frameData []byte) (marker.Marker, error) {
	frameMarker, ok := marker.Find(frameData)
	if !ok {
		return frameMarker, errors.New("the frame has no valid marker")
	}
	frame, err := decodeFrame(frameMarker)
	if err != nil {
		return frameMarker, err
	}
	expected := verificationBuffers.Get().(*[]byte)
	defer verificationBuffers.Put(expected)
	beginsWithSPS := frameData[lengthPrefixSize]&0x1f == 7
	*expected = g.AppendFrame((*expected)[:0], &frame, beginsWithSPS)
	if bytes.Equal(frameData, *expected) {
		return frameMarker, nil
	}
	offset := 0
	for offset < min(len(frameData), len(*expected)) && frameData[offset] == (*expected)[offset] {
		offset++
	}
	return frameMarker, fmt.Errorf("frame %d differs at byte %d: it has %d bytes, expected %d",
		frame.Sequence, offset, len(frameData), len(*expected))
}
