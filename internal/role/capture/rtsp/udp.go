package rtsp

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// A packet waits for a missing earlier one for reorderTimeout, or until maxReorderedCount packets wait.
	reorderTimeout    = 40 * time.Millisecond
	maxReorderedCount = 128
	udpBufferSize     = 4 << 20
	// udpQueueLength packets are about 10 s of a 4 Mbit/s stream. Past it packets are lost, and listed as such.
	udpQueueLength   = 4096
	maxBindAttempts  = 64
	maxDatagramSize  = 1<<16 - 1
	udpControlOffset = 1 // of the RTCP port and channel from those of RTP
)

// udpSocket presents a session over UDP as an interleaved one, on channels 0 and 1. It accepts datagrams from
// the camera's address only. It is for cameras that refuse TCP, and costs several times as much CPU.
type udpSocket struct {
	Socket   // the RTSP connection
	ports    [2]*net.UDPConn
	camera   netip.AddrPort // of its RTCP port
	messages chan []byte
	closed   chan struct{}
	close    func() error
	readers  sync.WaitGroup

	unread       []byte
	nonBlocking  bool
	readDeadline time.Time
}

// listenUDP binds an even port and the next one on the address of control.
func listenUDP(control Socket) (*udpSocket, error) {
	local, isTCP := control.LocalAddr().(*net.TCPAddr)
	if !isTCP {
		return nil, errors.New("UDP needs an RTSP connection over TCP")
	}
	s := &udpSocket{Socket: control, messages: make(chan []byte, udpQueueLength), closed: make(chan struct{})}
	s.close = sync.OnceValue(func() error {
		close(s.closed)
		return errors.Join(s.Socket.Close(), s.ports[0].Close(), s.ports[1].Close())
	})
	var err error
	for range maxBindAttempts {
		if s.ports[0], err = net.ListenUDP("udp", &net.UDPAddr{IP: local.IP, Zone: local.Zone}); err != nil {
			break
		}
		port := s.getPort()
		if s.ports[1], err = net.ListenUDP("udp", &net.UDPAddr{IP: local.IP, Zone: local.Zone, Port: port ^ 1}); err == nil {
			if port%2 == 1 {
				slices.Reverse(s.ports[:])
			}
			_ = s.ports[0].SetReadBuffer(udpBufferSize) // The kernel may grant less.
			return s, nil
		}
		_ = s.ports[0].Close()
	}
	return nil, err
}

func (s *udpSocket) getPort() int { return s.ports[0].LocalAddr().(*net.UDPAddr).Port }

// startReaders takes the camera's RTP port, and what has been received on the RTSP connection and not parsed.
func (s *udpSocket) startReaders(cameraPort int, unread []byte) {
	address := s.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	s.camera = netip.AddrPortFrom(address, uint16(cameraPort+udpControlOffset))
	// An empty datagram opens a firewall in between.
	_, _ = s.ports[0].WriteToUDPAddrPort(nil, netip.AddrPortFrom(address, uint16(cameraPort)))
	control := connection{socket: s.Socket, conn: s.Socket, hasResponse: true, unread: bytes.Clone(unread)}
	s.readers.Go(func() { s.readMessages(&control) })
	s.readers.Go(func() { s.readDatagrams(0) })
	s.readers.Go(func() { s.readDatagrams(udpControlOffset) })
}

func (s *udpSocket) pushMessage(message []byte) {
	select {
	case s.messages <- message:
	case <-s.closed:
	}
}

// readMessages forwards whole messages, so that no packet lands inside one. A nil message ends the stream.
func (s *udpSocket) readMessages(control *connection) {
	defer s.pushMessage(nil)
	defer control.replaceBuffer(0)
	for {
		_, size, err := control.parseNextMessage()
		if size > 0 {
			s.pushMessage(bytes.Clone(control.unread[:size]))
			control.unread = control.unread[size:]
		} else if err == nil {
			_, err = control.fillBuffer(minReadSize)
		}
		if err != nil {
			return
		}
	}
}

func (s *udpSocket) readDatagrams(channel byte) {
	buffer := make([]byte, maxDatagramSize)
	order := reorderBuffer{waiting: map[uint16][]byte{}, push: s.pushMessage}
	for {
		_ = s.ports[channel].SetReadDeadline(order.deadline)
		size, sender, err := s.ports[channel].ReadFromUDPAddrPort(buffer)
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			order.flushPackets()
		case err != nil:
			return
		case sender.Addr().Unmap() != s.camera.Addr() || size < rtpHeaderSize:
		case channel == 0:
			order.addPacket(binary.BigEndian.Uint16(buffer[2:]), appendInterleaved(nil, channel, buffer[:size]))
		default:
			s.pushMessage(appendInterleaved(nil, channel, buffer[:size]))
		}
	}
}

func (s *udpSocket) SetNonBlocking(nonBlocking bool) { s.nonBlocking = nonBlocking }
func (s *udpSocket) SuppressWakeups(bool)            {}

func (s *udpSocket) SetReadDeadline(deadline time.Time) error {
	s.readDeadline = deadline
	return nil
}

func (s *udpSocket) Read(output []byte) (size int, err error) {
	for size < len(output) {
		if len(s.unread) == 0 {
			if len(s.messages) == 0 && (size > 0 || s.nonBlocking) {
				break
			}
			if s.unread, err = s.waitForMessage(); err != nil {
				break
			}
		}
		count := copy(output[size:], s.unread)
		size, s.unread = size+count, s.unread[count:]
	}
	if size == 0 {
		return 0, cmp.Or(err, os.ErrDeadlineExceeded)
	}
	return size, nil
}

func (s *udpSocket) waitForMessage() ([]byte, error) {
	var timeout <-chan time.Time
	if len(s.messages) == 0 && !s.readDeadline.IsZero() {
		timeout = time.After(time.Until(s.readDeadline))
	}
	select {
	case message := <-s.messages:
		if message == nil {
			_ = s.close()
			return nil, errClosedByCamera
		}
		return message, nil
	case <-s.closed:
		return nil, errClosedByCamera
	case <-timeout:
		return nil, os.ErrDeadlineExceeded
	}
}

// Write sends an interleaved packet, which is a receiver report, as a datagram.
func (s *udpSocket) Write(data []byte) (int, error) {
	if data[0] != interleavedMagic {
		return s.Socket.Write(data)
	}
	_, _ = s.ports[udpControlOffset].WriteToUDPAddrPort(data[interleavedHeaderSize:], s.camera) // Any may be lost.
	return len(data), nil
}

func (s *udpSocket) Close() error {
	defer s.readers.Wait()
	return s.close()
}

// reorderBuffer restores the order of RTP packets and drops duplicates.
type reorderBuffer struct {
	push      func([]byte)
	waiting   map[uint16][]byte
	next      uint16
	isStarted bool
	deadline  time.Time // zero while nothing waits
}

func (b *reorderBuffer) addPacket(sequence uint16, message []byte) {
	distance := int(int16(sequence - b.next))
	switch {
	case !b.isStarted || max(distance, -distance) > udpQueueLength: // The numbering starts again.
		b.flushPackets()
		b.next, b.isStarted = sequence, true
	case distance < 0:
		return
	}
	for b.waiting[sequence] = message; b.waiting[b.next] != nil; b.next++ {
		b.push(b.waiting[b.next])
		delete(b.waiting, b.next)
	}
	if len(b.waiting) == 0 || len(b.waiting) >= maxReorderedCount {
		b.flushPackets()
	} else if b.deadline.IsZero() {
		b.deadline = time.Now().Add(reorderTimeout)
	}
}

// flushPackets stops waiting for the missing packets.
func (b *reorderBuffer) flushPackets() {
	first := b.next
	for _, sequence := range slices.SortedFunc(maps.Keys(b.waiting), func(x, y uint16) int {
		return cmp.Compare(x-first, y-first)
	}) {
		b.push(b.waiting[sequence])
		b.next = sequence + 1
	}
	clear(b.waiting)
	b.deadline = time.Time{}
}
