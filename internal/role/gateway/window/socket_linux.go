package window

import (
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minRetransmissionTimeout replaces Linux's 200 ms. A lost alert is usually the last packet in flight, so
// only this timer recovers it.
const minRetransmissionTimeout = 20 * time.Millisecond

// EnableEarlyRetransmission makes a TCP or TLS connection resend a lost packet after
// minRetransmissionTimeout, without doubling that time while few packets are in flight. Linux before 6.15
// rejects the first option and applies the second.
func EnableEarlyRetransmission(conn net.Conn) {
	newSocket(conn).useDescriptor(func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US,
			int(minRetransmissionTimeout.Microseconds()))
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	})
}

// GetState implements Socket.
func (s tcpSocket) GetState() (state SocketState) {
	s.useDescriptor(func(descriptor int) {
		// unix.GetsockoptTCPInfo allocates its result, which was 40% of a busy gateway's garbage.
		var info unix.TCPInfo
		size := uint32(unix.SizeofTCPInfo)
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		if errno != 0 || info.State == unix.BPF_TCP_CLOSE {
			return
		}
		state = SocketState{
			AcknowledgedSize: int64(info.Bytes_acked), UnsentSize: int64(info.Notsent_bytes),
			InFlightSize:  max(0, int64(info.Bytes_sent-info.Bytes_retrans-info.Bytes_acked)),
			ReceiveWindow: int64(info.Snd_wnd), SegmentSize: int64(info.Snd_mss), BytesPerSecond: float64(info.Delivery_rate),
			MinRoundTripTime: time.Duration(info.Min_rtt) * time.Microsecond,
		}
	})
	return state
}

// useDescriptor calls use unless the connection is closed or is not TCP.
func (s tcpSocket) useDescriptor(use func(descriptor int)) {
	if s.TCPConn == nil {
		return
	}
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
	}
}
