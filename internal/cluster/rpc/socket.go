package rpc

import (
	"bufio"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
)

// MaxRetransmissionInterval is how long a connection can stay silent after a partition has healed, on
// Linux 6.15 and later. It is the lowest value that the kernel accepts.
const MaxRetransmissionInterval = time.Second

const (
	// readBufferSize holds a batch of small messages. A node has up to a thousand connections, and larger reads bypass it.
	readBufferSize = 4 << 10
	writeBatchSize = 256 << 10
)

// socket is the TCP connection under TLS. It batches TLS records into large writes, carries
// ciphertext between TLS records, and applies the partition fault.
type socket struct {
	net.Conn
	records   recordReader
	ticks     *tickReader // nil unless reads are deferred
	partition *Partition
	peerName  string

	closed                      atomic.Bool
	readDeadline, writeDeadline atomic.Pointer[time.Time]

	writeMutex sync.Mutex
	batch      *bufferpool.Buffer // non-nil between beginBatch and endBatch
}

func newSocket(conn net.Conn) *socket {
	setSocketOptions(conn)
	s := &socket{Conn: conn}
	s.records.input = bufio.NewReaderSize(readerFunc(s.readBytes), readBufferSize)
	return s
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(output []byte) (int, error) { return f(output) }

func (s *socket) readBytes(output []byte) (int, error) {
	if s.ticks != nil {
		return s.ticks.Read(output)
	}
	return s.Conn.Read(output)
}

func (s *socket) Read(output []byte) (int, error) {
	count, err := s.records.Read(output)
	if blockErr := s.waitWhileBlocked(inbound, &s.readDeadline); blockErr != nil {
		return 0, blockErr
	}
	return count, err
}

// readCiphertext fills output with the bytes that follow the last TLS record.
func (s *socket) readCiphertext(output []byte) error {
	// Reading bytes that are already buffered cannot fail.
	count, _ := io.ReadFull(s.records.input, output[:min(len(output), s.records.input.Buffered())])
	var err error
	if s.ticks != nil {
		_, err = io.ReadFull(s.ticks, output[count:])
	} else {
		err = readFully(s.Conn, output[count:])
	}
	if err != nil {
		return err
	}
	return s.waitWhileBlocked(inbound, &s.readDeadline)
}

func (s *socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batch == nil {
		return s.writeDirectly(data)
	}
	if len(s.batch.Bytes)+len(data) > writeBatchSize {
		if _, err := s.writeDirectly(s.batch.Bytes); err != nil {
			return 0, err
		}
		s.batch.Bytes = s.batch.Bytes[:0]
	}
	s.batch.Bytes = append(s.batch.Bytes, data...)
	return len(data), nil
}

func (s *socket) writeDirectly(data []byte) (int, error) {
	if err := s.waitWhileBlocked(outbound, &s.writeDeadline); err != nil {
		return 0, err
	}
	s.partition.waitForUplink(len(data))
	return s.Conn.Write(data)
}

func (s *socket) beginBatch() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.batch = bufferpool.Get(writeBatchSize)
	s.batch.Bytes = s.batch.Bytes[:0]
}

// endBatch sends the collected TLS records and then ciphertext.
func (s *socket) endBatch(ciphertext []byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.partition.waitForUplink(len(s.batch.Bytes) + len(ciphertext))
	err := s.waitWhileBlocked(outbound, &s.writeDeadline)
	if err == nil {
		_, err = (&net.Buffers{s.batch.Bytes, ciphertext}).WriteTo(s.Conn)
	}
	s.batch.Release()
	s.batch = nil
	return err
}

func (s *socket) Close() error {
	s.closed.Store(true)
	return s.Conn.Close()
}

func (s *socket) SetDeadline(deadline time.Time) error {
	s.readDeadline.Store(&deadline)
	s.writeDeadline.Store(&deadline)
	return s.Conn.SetDeadline(deadline)
}

func (s *socket) SetReadDeadline(deadline time.Time) error {
	s.readDeadline.Store(&deadline)
	return s.Conn.SetReadDeadline(deadline)
}

func (s *socket) SetWriteDeadline(deadline time.Time) error {
	s.writeDeadline.Store(&deadline)
	return s.Conn.SetWriteDeadline(deadline)
}

func (s *socket) waitWhileBlocked(flow direction, deadline *atomic.Pointer[time.Time]) error {
	return s.partition.waitWhileBlocked(s.peerName, flow, s.closed.Load, deadline)
}
