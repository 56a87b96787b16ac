// Package companion runs faircam-companion, the dynamically linked program that loads libavcodec and ONNX
// Runtime so that faircam itself stays static. A node sends it one request at a time. Its crash or hang fails only the call
// in progress.
//
// Each direction has a pipe for the headers, and half of a shared memory file for the payloads. A call therefore wakes each
// process once. With one socket it would wake each again when the other reads, and for every part of a picture.
package companion

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"
)

const (
	// protocolVersion changes with any request or reply. A running node can meet the companion of a
	// newer package.
	protocolVersion = 3
	// A message in a pipe is the version, the size of the CBOR header and the size of the payload as big-endian
	// uint32, then the header.
	prefixSize = 12
	// maxPartSize bounds a header and a payload. Only the pages that a payload has used take memory.
	maxPartSize = 32 << 20
	// The companion reads requests from its standard input, and inherits these descriptors.
	replyDescriptor, memoryDescriptor = 3, 4

	releaseAdvice = "restart the node with faircam and " + programName + " of one release"
)

// endpoint is one process's side of the connection.
type endpoint struct {
	input, output *os.File
	// memory is the mapping that contains both payload areas.
	memory, inputArea, outputArea []byte
	buffer                        []byte
}

// mapMemory takes a file of two times maxPartSize, whose first half is for requests.
func (e *endpoint) mapMemory(descriptor int, isCompanion bool) (err error) {
	if e.memory, err = unix.Mmap(descriptor, 0, 2*maxPartSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return os.NewSyscallError("mmap", err)
	}
	e.outputArea, e.inputArea = e.memory[:maxPartSize:maxPartSize], e.memory[maxPartSize:]
	if isCompanion {
		e.outputArea, e.inputArea = e.inputArea, e.outputArea
	}
	return nil
}

// writeMessage copies nothing if payload is the start of e.outputArea.
func (e *endpoint) writeMessage(header any, payload []byte) error {
	encoded, err := cbor.Marshal(header)
	if err != nil {
		return err
	}
	if copy(e.outputArea, payload) < len(payload) {
		return fmt.Errorf("payload has %d bytes, expected at most %d", len(payload), maxPartSize)
	}
	e.buffer = e.buffer[:0]
	for _, field := range []int{protocolVersion, len(encoded), len(payload)} {
		e.buffer = binary.BigEndian.AppendUint32(e.buffer, uint32(field))
	}
	e.buffer = append(e.buffer, encoded...)
	_, err = e.output.Write(e.buffer)
	return err
}

// readMessage returns a payload that is valid until the next writeMessage.
func (e *endpoint) readMessage(header any) ([]byte, error) {
	// The peer sends nothing more until it has an answer, so one read usually takes exactly the whole message.
	e.buffer = slices.Grow(e.buffer[:0], prefixSize)
	readSize, err := io.ReadAtLeast(e.input, e.buffer[:cap(e.buffer)], prefixSize)
	if err != nil {
		return nil, err
	}
	e.buffer = e.buffer[:readSize]
	version := binary.BigEndian.Uint32(e.buffer)
	headerSize, payloadSize := int(binary.BigEndian.Uint32(e.buffer[4:])), int(binary.BigEndian.Uint32(e.buffer[8:]))
	if version != protocolVersion || max(headerSize, payloadSize) > maxPartSize || readSize > prefixSize+headerSize {
		return nil, fmt.Errorf("message has version %d and %d bytes, expected version %d: %s", version, headerSize+payloadSize,
			protocolVersion, releaseAdvice)
	}
	e.buffer = slices.Grow(e.buffer, prefixSize+headerSize-readSize)[:prefixSize+headerSize]
	if _, err := io.ReadFull(e.input, e.buffer[readSize:]); err != nil {
		return nil, err
	}
	return e.inputArea[:payloadSize:payloadSize], cbor.Unmarshal(e.buffer[prefixSize:], header)
}

// greeting is the companion's first message.
type greeting struct {
	Error string `cbor:"1,keyasint,omitempty"` // why it cannot serve
}

// Handler answers one request, whose payload is valid during the call. It returns the reply's payload, which is not copied
// if it has been appended to the empty slice output.
type Handler[Request, Reply any] func(request Request, payload, output []byte) (Reply, []byte)

// Serve is the companion's main loop. It reports startError to the node instead, if that is set.
func Serve[Request, Reply any](handle Handler[Request, Reply], startError error) error {
	node := endpoint{input: os.Stdin}
	if err := node.mapMemory(memoryDescriptor, true); err != nil {
		return fmt.Errorf("the node has passed no shared memory (%w): %s", err, releaseAdvice)
	}
	node.output = os.NewFile(replyDescriptor, "replies")
	if startError != nil {
		return node.writeMessage(greeting{startError.Error()}, nil)
	}
	err := node.writeMessage(greeting{}, nil)
	for err == nil {
		var request Request
		var payload []byte
		if payload, err = node.readMessage(&request); err == nil {
			err = node.writeMessage(handle(request, payload, node.outputArea[:0]))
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
