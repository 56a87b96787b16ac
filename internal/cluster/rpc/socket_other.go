//go:build !linux

package rpc

import (
	"io"
	"net"
)

// setSocketOptions does nothing: the options are those of Linux.
func setSocketOptions(net.Conn) {}

func readFully(conn net.Conn, output []byte) error {
	_, err := io.ReadFull(conn, output)
	return err
}

func setReceiveLowWatermark(net.Conn, int) (isSet bool) { return false }
