//go:build !linux

package rpc

import (
	"io"
	"net"

	"github.com/faircam/faircam/internal/base/rawsocket"
)

// setSocketOptions does nothing: the options are those of Linux.
func setSocketOptions(net.Conn) {}

func writeFully(conn net.Conn, first, second []byte) error {
	return rawsocket.WritePair(conn, first, second)
}

func readFully(conn net.Conn, output []byte) error {
	_, err := io.ReadFull(conn, output)
	return err
}
