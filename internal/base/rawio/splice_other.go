//go:build !linux

package rawio

import "net"

type splicer struct{}

// WriteByReference is WriteBuffers: only Linux can send without a copy.
func WriteByReference(conn net.Conn, header, body []byte) error {
	return WriteBuffers(conn, header, body)
}
