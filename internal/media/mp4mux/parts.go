package mp4mux

import (
	"bufio"
	"io"
	"sync"
)

// writeSize is the size of the writes into which a fragment's samples are gathered.
const writeSize = 64 << 10

var bufferedWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeSize) }}

// PartWriter is an output that gathers small slices itself. A write that waits for its receiver then holds no buffer.
type PartWriter interface {
	// WriteParts writes the concatenation of parts. It may reslice the elements of parts, but changes no byte.
	WriteParts(parts [][]byte) error
}

// WriteParts is PartWriter.WriteParts for any output.
func WriteParts(output io.Writer, parts [][]byte) error {
	if gatherer, isGatherer := output.(PartWriter); isGatherer {
		return gatherer.WriteParts(parts)
	}
	buffered := bufferedWriters.Get().(*bufio.Writer)
	defer bufferedWriters.Put(buffered)
	defer buffered.Reset(nil)
	buffered.Reset(output)
	for _, part := range parts {
		_, _ = buffered.Write(part) // Flush returns the first error
	}
	return buffered.Flush()
}

// MeasureParts returns the total size of parts.
func MeasureParts(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}
