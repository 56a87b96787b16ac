package rawio_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/faircam/faircam/internal/base/rawio"
)

func connectPair(t *testing.T) (client, server net.Conn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = dialed.Close() })
	accepted, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = accepted.Close() })
	return rawio.WrapConn(dialed), rawio.WrapConn(accepted)
}

func TestWriteLargerThanSocketBuffersArrivesBeforeEOF(t *testing.T) {
	client, server := connectPair(t)
	expected := make([]byte, 32<<20)
	_, _ = rand.Read(expected)
	go func() {
		half := len(expected) / 2
		if count, err := client.Write(expected[:half]); count != half || err != nil {
			t.Errorf("Write returned %d, %v, expected %d", count, err, half)
		}
		buffers := slices.AppendSeq([][]byte{nil}, slices.Chunk(expected[half:], 99991))
		if err := rawio.WriteBuffers(client, append(buffers, nil)...); err != nil {
			t.Error(err)
		}
		_ = client.Close()
	}()
	if received, err := io.ReadAll(server); err != nil || !bytes.Equal(received, expected) {
		t.Fatalf("received %d bytes and error %v, expected the %d written bytes", len(received), err, len(expected))
	}
}

func TestErrorsMatchPackageNet(t *testing.T) {
	client, server := connectPair(t)
	checkReadError := func(expected error) {
		t.Helper()
		_, err := client.Read(make([]byte, 1))
		if operationError, ok := errors.AsType[*net.OpError](err); !ok || operationError.Op != "read" ||
			!errors.Is(err, expected) {
			t.Errorf("Read returned %v, expected a read error that wraps %v", err, expected)
		}
	}
	_ = client.SetReadDeadline(time.Now().Add(time.Millisecond))
	checkReadError(os.ErrDeadlineExceeded)
	_ = client.SetReadDeadline(time.Time{})
	_ = server.(interface{ SetLinger(int) error }).SetLinger(0)
	_ = server.Close()
	checkReadError(syscall.ECONNRESET)
	if _, err := client.Write([]byte{0}); !errors.Is(err, syscall.EPIPE) {
		t.Errorf("Write returned %v, expected EPIPE", err)
	}
	_ = client.Close()
	checkReadError(net.ErrClosed)
}
