// Package loopback reserves loopback TCP addresses for servers that bind them later, or again after
// a restart.
//
// A reservation is a UDP socket bound to the same port. It leaves the TCP port free, excludes every
// other Reservations on the machine, and ends with its process.
package loopback

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// Ports lie below the ephemeral range, which tuned systems start at 16384, so that no outgoing
// connection takes a stopped server's port.
const (
	firstPort = 2048
	portCount = 16384 - firstPort
)

// Reservations is a set of reserved addresses. The zero value is empty. It is not safe for concurrent use.
type Reservations struct {
	sockets []net.PacketConn
}

// Reserve returns preferred if that is free, and otherwise another free address.
func (r *Reservations) Reserve(preferred string) (string, error) {
	if preferred != "" && r.tryReserve(preferred) == nil {
		return preferred, nil
	}
	var err error
	start := rand.IntN(portCount)
	for offset := range portCount {
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+(start+offset)%portCount)
		if err = r.tryReserve(address); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("no loopback port from %d to %d is free: %w", firstPort, firstPort+portCount-1, err)
}

// Release ends every reservation.
func (r *Reservations) Release() {
	for _, socket := range r.sockets {
		_ = socket.Close()
	}
	r.sockets = nil
}

func (r *Reservations) tryReserve(address string) error {
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		_ = socket.Close()
		return err
	}
	r.sockets = append(r.sockets, socket)
	return listener.Close()
}
