package rtsp

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"strings"
	"syscall"

	"github.com/faircam/faircam/internal/cluster"
)

// batchLowWatermark keeps the kernel from waking the network poller for each packet. Linux also grows
// the receive buffer to hold this many bytes.
const batchLowWatermark = 512 << 10

// socket is a connection whose reads can be made non-blocking, also underneath TLS.
type socket interface {
	net.Conn
	// setNonBlocking makes Read return os.ErrDeadlineExceeded at once when there is no data.
	setNonBlocking(nonBlocking bool)
	// suppressWakeups keeps arriving data from waking the process. Reads must then be non-blocking.
	suppressWakeups(suppressed bool)
}

type tcpSocket struct {
	*net.TCPConn
	raw               syscall.RawConn
	nonBlocking       bool
	wakeupsSuppressed bool

	// readOnce is bound once, with its argument and results in fields, so that Read does not allocate.
	readOnce    func(descriptor uintptr)
	destination []byte
	readCount   int
	readErr     error
}

func dialTCP(ctx context.Context, address string) (socket, error) {
	dialer := net.Dialer{KeepAlive: -1} // The watchdog notices a dead peer much sooner.
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	s := &tcpSocket{TCPConn: conn.(*net.TCPConn)}
	if s.raw, err = s.SyscallConn(); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	s.readOnce = func(descriptor uintptr) {
		s.readCount, s.readErr = syscall.Read(int(descriptor), s.destination)
		s.readCount = max(s.readCount, 0)
	}
	return s, nil
}

func (s *tcpSocket) setNonBlocking(nonBlocking bool) { s.nonBlocking = nonBlocking }

func (s *tcpSocket) Read(destination []byte) (int, error) {
	if !s.nonBlocking {
		return s.TCPConn.Read(destination)
	}
	s.destination = destination
	err := s.raw.Control(s.readOnce)
	s.destination = nil
	switch {
	case err != nil:
		return 0, err
	case s.readCount > 0:
		return s.readCount, nil
	case s.readErr == nil:
		return 0, io.EOF
	case errors.Is(s.readErr, syscall.EAGAIN):
		return 0, os.ErrDeadlineExceeded
	default:
		return 0, os.NewSyscallError("read", s.readErr)
	}
}

// suppressWakeups raises or restores SO_RCVLOWAT. Only Linux still returns fewer bytes to a non-blocking read.
func (s *tcpSocket) suppressWakeups(suppressed bool) {
	if suppressed == s.wakeupsSuppressed || runtime.GOOS != "linux" {
		return
	}
	s.wakeupsSuppressed = suppressed
	_ = s.raw.Control(func(descriptor uintptr) {
		watermark := 1
		if suppressed {
			watermark = batchLowWatermark
		}
		_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, watermark)
	})
}

// startTLS verifies the camera's certificate against fingerprint, or else against the system roots.
func startTLS(ctx context.Context, conn net.Conn, serverName, fingerprint string) (net.Conn, error) {
	config := &tls.Config{ServerName: serverName}
	if expected := strings.ReplaceAll(fingerprint, ":", ""); expected != "" {
		config.InsecureSkipVerify = true
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if actual := computeCertificateFingerprint(state.PeerCertificates[0]); !strings.EqualFold(actual, expected) {
				return newError(cluster.CauseAuthenticationFailed,
					"camera certificate has SHA-256 fingerprint %s, not tls_fingerprint %s: update it if the certificate was "+
						"replaced", actual, expected)
			}
			return nil
		}
	}
	secured := tls.Client(conn, config)
	err := secured.HandshakeContext(ctx)
	if rejected, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		err = newError(cluster.CauseAuthenticationFailed,
			"camera certificate is not trusted (%w): install its CA, or set tls_fingerprint to %s",
			rejected.Err, computeCertificateFingerprint(rejected.UnverifiedCertificates[0]))
	}
	return secured, err
}

func computeCertificateFingerprint(certificate *x509.Certificate) string {
	return fmt.Sprintf("%x", sha256.Sum256(certificate.Raw))
}
