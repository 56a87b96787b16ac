//go:build !linux

package rpc

import (
	"net"
	"time"
)

// setUserTimeout does nothing: TCP_USER_TIMEOUT exists only on Linux.
func setUserTimeout(*net.TCPConn, time.Duration) {}
