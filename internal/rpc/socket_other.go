//go:build !linux

package rpc

import (
	"io"
	"net"
	"syscall"
	"time"
)

// setUserTimeout does nothing: TCP_USER_TIMEOUT exists only on Linux.
func setUserTimeout(net.Conn, time.Duration) {}

func disableLoopbackPacing(string, string, syscall.RawConn) error { return nil }

func readFully(conn net.Conn, output []byte) error {
	_, err := io.ReadFull(conn, output)
	return err
}
