package eventlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// A packed gap is the value of a gap event's entry in its camera's index. A store copies these values into a reply
// without reading or decoding any record (journal/listing-pages.md).
//
//	gap:  version u8, IsConfirmed u8, End u64, Cause string, Message string
//	list: for each event, Time u64, ID string, gap
//
// Integers are big-endian, and a string starts with its length as a uvarint.
const packedGapVersion = 1

var errPackedGap = errors.New("the reply has a truncated gap or one of an unknown version: upgrade this gateway")

// PackGap returns the packed form of gap.
func PackGap(gap *cluster.Gap) []byte {
	packed := []byte{packedGapVersion, 0}
	if gap.IsConfirmed {
		packed[1] = 1
	}
	return appendString(appendString(binary.BigEndian.AppendUint64(packed, uint64(gap.End)), gap.Cause), gap.Message)
}

// AppendPackedGap appends one event to a ReadResponse.PackedGaps.
func AppendPackedGap(list []byte, eventTime clock.Time, id, packedGap []byte) []byte {
	return append(appendString(binary.BigEndian.AppendUint64(list, uint64(eventTime)), id), packedGap...)
}

func appendString[Text ~string | []byte](output []byte, text Text) []byte {
	return append(binary.AppendUvarint(output, uint64(len(text))), text...)
}

// unpackResponses moves each response's PackedGaps to its Records. It omits repeated responses.
func unpackResponses(responses []ReadResponse, camera string) (_ []ReadResponse, err error) {
	responses = slices.CompactFunc(responses, func(a, b ReadResponse) bool {
		return len(a.PackedGaps) > 0 && a.More == b.More && bytes.Equal(a.PackedGaps, b.PackedGaps)
	})
	for index := range responses {
		if response := &responses[index]; len(response.PackedGaps) > 0 && err == nil {
			response.Records, err = unpackGaps(response.PackedGaps, camera)
		}
	}
	return responses, err
}

func unpackGaps(list []byte, camera string) ([]Record, error) {
	input := packedReader{data: list, text: string(list)}
	var records []Record
	var gaps []cluster.Gap
	for input.offset < len(list) {
		event := cluster.Event{Type: cluster.EventGap, Camera: camera, Time: input.readTime(), ID: input.readString()}
		header := input.readBytes(2)
		gap := cluster.Gap{
			End: input.readTime(), Cause: cluster.GapCause(input.readString()), Message: input.readString(),
		}
		if input.isTruncated || header[0] != packedGapVersion {
			return nil, errPackedGap
		}
		gap.IsConfirmed = header[1] != 0
		if records == nil {
			expectedCount := len(list)/input.offset + 1 // A camera's events have similar sizes.
			records, gaps = make([]Record, 0, expectedCount), make([]cluster.Gap, 0, expectedCount)
		}
		gaps = append(gaps, gap)
		event.Gap = &gaps[len(gaps)-1]
		records = append(records, Record{Event: event})
	}
	return records, nil
}

// packedReader returns zero values once isTruncated is set. Its strings are parts of text, a copy of data.
type packedReader struct {
	data        []byte
	text        string
	offset      int
	isTruncated bool
}

func (r *packedReader) readBytes(size uint64) []byte {
	if r.isTruncated = r.isTruncated || size > uint64(len(r.data)-r.offset); r.isTruncated {
		return nil
	}
	r.offset += int(size)
	return r.data[r.offset-int(size) : r.offset]
}

func (r *packedReader) readTime() clock.Time {
	if encoded := r.readBytes(8); encoded != nil {
		return clock.Time(binary.BigEndian.Uint64(encoded))
	}
	return 0
}

func (r *packedReader) readString() string {
	length, lengthSize := binary.Uvarint(r.data[r.offset:])
	r.isTruncated, r.offset = r.isTruncated || lengthSize <= 0, r.offset+max(lengthSize, 0)
	start := r.offset
	r.readBytes(length)
	return r.text[start:r.offset]
}
