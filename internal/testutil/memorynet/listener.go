// Package memorynet provides in-memory connections for tests on a virtual clock, which does not advance
// while a goroutine waits for a real socket.
package memorynet

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// Host is the IP address of every in-memory listener.
const Host = "127.255.255.254"

var (
	listeners sync.Map // by address
	lastPort  atomic.Int32
)

type listener struct {
	address  *net.TCPAddr
	accepted chan *Conn
	closed   chan struct{}
}

// Listen returns an in-memory listener with an address that is unique in the process.
func Listen() net.Listener {
	l := &listener{address: &net.TCPAddr{IP: net.ParseIP(Host)}, accepted: make(chan *Conn), closed: make(chan struct{})}
	for isUsed := true; isUsed; {
		l.address.Port = 1 + int(lastPort.Add(1))%65535
		_, isUsed = listeners.LoadOrStore(l.address.String(), l)
	}
	return l
}

// DialContext connects to a listener from Listen. The connection is a *Conn.
func DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	value, found := listeners.Load(address)
	if !found {
		return nil, syscall.ECONNREFUSED
	}
	target, upstream, downstream := value.(*listener), newPipe(), newPipe()
	select {
	case target.accepted <- &Conn{input: upstream, output: downstream, address: target.address}:
		return &Conn{input: downstream, output: upstream, address: target.address}, nil
	case <-target.closed:
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	if listeners.CompareAndDelete(l.address.String(), l) {
		close(l.closed)
	}
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }
