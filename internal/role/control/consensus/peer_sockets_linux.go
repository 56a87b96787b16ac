package consensus

import (
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// streamUserTimeout ends a connection before TCP's backoff exceeds rpc.MaxRetransmissionInterval.
	streamUserTimeout = 2 * rpc.MaxRetransmissionInterval
	maxKeepaliveCount = 127 // the kernel's limit
)

// limitRetransmissionInterval makes Raft messages flow within rpc.MaxRetransmissionInterval after a partition heals,
// without TCP_RTO_MAX_MS, which needs Linux 6.15. etcd sends them on the connections that it accepts at ownPort, and
// drops those that the connection loses. The sender therefore gives up early. The receiver, which has dialed one of
// peerPorts, sends keepalives without a backoff, gets a reset as soon as the network works, and dials again.
func limitRetransmissionInterval(ownPort int, peerPorts []int) {
	accepted, dialed := listConnections(ownPort, peerPorts)
	for _, descriptor := range accepted {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(streamUserTimeout.Milliseconds()))
	}
	seconds := int(rpc.MaxRetransmissionInterval.Seconds())
	for _, descriptor := range dialed {
		// Setting TCP_KEEPIDLE again would send an additional keepalive.
		if idleSeconds, _ := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE); idleSeconds != seconds {
			_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, maxKeepaliveCount)
			_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, seconds)
			_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, seconds)
		}
	}
}

// listConnections searches this process's descriptors, because etcd exposes neither its sockets nor a hook for them.
func listConnections(ownPort int, peerPorts []int) (accepted, dialed []int) {
	entries, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		remote, err := unix.Getpeername(descriptor)
		if err != nil {
			continue
		}
		if local, _ := unix.Getsockname(descriptor); getPort(local) == ownPort {
			accepted = append(accepted, descriptor)
		} else if slices.Contains(peerPorts, getPort(remote)) {
			dialed = append(dialed, descriptor)
		}
	}
	return accepted, dialed
}

func getPort(address unix.Sockaddr) int {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return address.Port
	case *unix.SockaddrInet6:
		return address.Port
	default:
		return -1
	}
}
