//go:build !linux

package window

import "net"

// EnableEarlyRetransmission needs Linux.
func EnableEarlyRetransmission(net.Conn) {}

// GetState implements Socket. Without Linux's TCP_INFO, a request ends as soon as it is written.
func (tcpSocket) GetState() SocketState { return SocketState{} }
