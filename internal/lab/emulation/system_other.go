//go:build !linux

package emulation

import (
	"context"
	"errors"
	"net"
)

// DialContext needs Linux.
func (*Machine) DialContext(context.Context, string, string) (net.Conn, error) {
	return nil, errors.ErrUnsupported
}

func restrictCPUs([]int, int) error { return errors.ErrUnsupported }
