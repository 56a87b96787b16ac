//go:build !linux

package rpc

import (
	"io"
	"net"
	"syscall"
)

// setSocketOptions does nothing: the options are those of Linux.
func setSocketOptions(net.Conn) {}

func disableLoopbackPacing(string, string, syscall.RawConn) error { return nil }

func readFully(conn net.Conn, output []byte) error {
	_, err := io.ReadFull(conn, output)
	return err
}
