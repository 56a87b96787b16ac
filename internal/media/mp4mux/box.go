// Package mp4mux packages recorded frames as fragmented MP4 (ISO/IEC 14496-12 and 14496-15): one
// streamed file for exports, or an initialization section and fragments for HLS. It never transcodes.
package mp4mux

import (
	"encoding/binary"
	"slices"
	"time"
)

const (
	timescale     = 90000 // ticks per second
	trackID       = 1
	boxHeaderSize = 8
	boxVersion1   = 1 << 24 // in the version and flags word of a full box
)

func encodeBox(boxType string, contents ...[]byte) []byte {
	body := slices.Concat(contents...)
	return slices.Concat(encodeWords(uint32(boxHeaderSize+len(body))), []byte(boxType), body)
}

func encodeWords(words ...uint32) []byte {
	return appendWords(make([]byte, 0, 4*len(words)), words...)
}

func appendWords(output []byte, words ...uint32) []byte {
	for _, word := range words {
		output = binary.BigEndian.AppendUint32(output, word)
	}
	return output
}

// convertToTicks rounds duration to the timescale, without overflow for any duration.
func convertToTicks(duration time.Duration) int64 {
	fraction := (duration % time.Second * timescale).Round(time.Second)
	return int64(duration/time.Second*timescale + fraction/time.Second)
}
