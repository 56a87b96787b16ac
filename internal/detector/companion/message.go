// Package companion runs faircam-companion, the dynamically linked program that loads libavcodec and ONNX
// Runtime so that faircam itself stays static. A node calls it through a socket on its standard input,
// one request at a time. Its crash or hang fails only the call in progress.
package companion

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"
)

const (
	// protocolVersion changes with any request or reply. A running node can meet the companion of a
	// newer package.
	protocolVersion = 2
	// A message is the version, the size of the CBOR header and the size of the payload as big-endian
	// uint32, then the header and the payload.
	prefixSize     = 12
	maxMessageSize = 64 << 20
)

func writeMessage(writer io.Writer, header any, payload []byte) error {
	encoded, err := cbor.Marshal(header)
	if err != nil {
		return err
	}
	prefix := make([]byte, 0, prefixSize+len(encoded))
	for _, field := range []int{protocolVersion, len(encoded), len(payload)} {
		prefix = binary.BigEndian.AppendUint32(prefix, uint32(field))
	}
	_, err = (&net.Buffers{append(prefix, encoded...), payload}).WriteTo(writer)
	return err
}

// readMessage returns the payload in *buffer.
func readMessage(reader io.Reader, header any, buffer *[]byte) ([]byte, error) {
	var prefix [prefixSize]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return nil, err
	}
	version := binary.BigEndian.Uint32(prefix[:])
	headerSize, payloadSize := int(binary.BigEndian.Uint32(prefix[4:])), int(binary.BigEndian.Uint32(prefix[8:]))
	if version != protocolVersion || headerSize+payloadSize > maxMessageSize {
		return nil, fmt.Errorf("message has version %d and %d bytes, expected version %d: restart the node with "+
			"faircam and %s of one release", version, headerSize+payloadSize, protocolVersion, programName)
	}
	*buffer = slices.Grow((*buffer)[:0], headerSize+payloadSize)[:headerSize+payloadSize]
	if _, err := io.ReadFull(reader, *buffer); err != nil {
		return nil, err
	}
	return (*buffer)[headerSize:], cbor.Unmarshal((*buffer)[:headerSize], header)
}

// greeting is the companion's first message.
type greeting struct {
	Error string `cbor:"1,keyasint,omitempty"` // why it cannot serve
}

// Handler answers one request. Both payloads need to be valid only until the next request.
type Handler[Request, Reply any] func(request Request, payload []byte) (Reply, []byte)

// Serve is the companion's main loop. It reports startError to the node instead, if that is set.
func Serve[Request, Reply any](handle Handler[Request, Reply], startError error) error {
	if startError != nil {
		return writeMessage(os.Stdin, greeting{startError.Error()}, nil)
	}
	var buffer []byte
	err := writeMessage(os.Stdin, greeting{}, nil)
	for err == nil {
		var request Request
		var payload []byte
		if payload, err = readMessage(os.Stdin, &request, &buffer); err == nil {
			reply, replyPayload := handle(request, payload)
			err = writeMessage(os.Stdin, reply, replyPayload)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// ReadCPUTime returns the CPU time of this process. Unlike wall time, it does not grow when the machine is busy.
func ReadCPUTime() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value) // It fails only for an unknown clock.
	return time.Duration(value.Nano())
}
