// Package linktest is a TCP proxy that stands for a link which can be cut.
package linktest

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// Link forwards the connections to Address. While it is cut, it passes no byte and no end of a connection, as a real
// link does.
type Link struct {
	Address string
	// ConnectionCount counts the accepted connections.
	ConnectionCount atomic.Int64

	mutex  sync.Mutex
	target string
	// healed is closed unless the link is cut.
	healed chan struct{}
}

// Start returns a link that is cut until Connect is called.
func Start(t testing.TB) *Link {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	link := &Link{Address: listener.Addr().String(), healed: make(chan struct{})}
	t.Cleanup(func() {
		_ = listener.Close()
		link.Heal()
	})
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			link.ConnectionCount.Add(1)
			go link.forward(connection)
		}
	}()
	return link
}

// Connect heals the link, and sends its new connections to target.
func (l *Link) Connect(target string) {
	l.mutex.Lock()
	l.target = target
	l.mutex.Unlock()
	l.Heal()
}

// Cut stops a link that is not cut.
func (l *Link) Cut() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.healed = make(chan struct{})
}

// Heal ends a cut, if there is one.
func (l *Link) Heal() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	select {
	case <-l.healed:
	default:
		close(l.healed)
	}
}

func (l *Link) waitUntilHealed() (target string) {
	l.mutex.Lock()
	healed := l.healed
	l.mutex.Unlock()
	<-healed
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.target
}

func (l *Link) forward(client net.Conn) {
	defer client.Close()
	server, err := net.Dial("tcp", l.waitUntilHealed())
	if err != nil {
		return
	}
	defer server.Close()
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, gatedReader{l, client})
	}()
	_, _ = io.Copy(client, gatedReader{l, server})
}

type gatedReader struct {
	link  *Link
	input io.Reader
}

func (r gatedReader) Read(data []byte) (int, error) {
	defer r.link.waitUntilHealed()
	return r.input.Read(data)
}
