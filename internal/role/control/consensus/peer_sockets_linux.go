package consensus

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/faircam/faircam/internal/cluster/rpc"
)

// limitRetransmissionInterval bounds TCP's backoff on the sockets with the local port, so that Raft messages flow as
// soon as a partition heals. etcd sends them on accepted connections, which cannot inherit the option from its MPTCP
// listener. A kernel before 6.15 keeps its default.
func limitRetransmissionInterval(port int) {
	for _, descriptor := range listConnections(port) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS,
			int(rpc.MaxRetransmissionInterval.Milliseconds()))
	}
}

// listConnections searches this process's descriptors, because etcd exposes neither its sockets nor a hook for them.
func listConnections(port int) (descriptors []int) {
	entries, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		if _, err := unix.Getpeername(descriptor); err != nil {
			continue
		}
		address, _ := unix.Getsockname(descriptor)
		ipv4, _ := address.(*unix.SockaddrInet4)
		ipv6, _ := address.(*unix.SockaddrInet6)
		if ipv4 != nil && ipv4.Port == port || ipv6 != nil && ipv6.Port == port {
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors
}
