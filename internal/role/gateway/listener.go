package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/role/gateway/window"
)

const (
	readHeaderTimeout         = 10 * time.Second
	idleConnectionTimeout     = 2 * time.Minute
	shutdownTimeout           = 2 * time.Second
	maxHeaderBytes            = 256 << 10
	certificateReloadInterval = 10 * time.Second
)

type connectionKey struct{}

// IsLoopback reports whether a HOST:PORT address can be reached from this machine only. A gateway on
// any other address serves HTTPS.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

func openListener(env *node.Env, config Config) (net.Listener, error) {
	tlsConfig, err := buildTLSConfig(env, config)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", config.APIListen)
	if err != nil {
		return nil, fmt.Errorf("--api-listen is %q: use a free HOST:PORT of this machine: %w", config.APIListen, err)
	}
	env.Logger.Info("serving the API", "address", listener.Addr().String(), "https", tlsConfig != nil)
	if tlsConfig == nil {
		return listener, nil
	}
	return tls.NewListener(listener, tlsConfig), nil
}

// buildTLSConfig returns nil for plain HTTP, which only a loopback address without a certificate gets.
func buildTLSConfig(env *node.Env, config Config) (*tls.Config, error) {
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS12, NextProtos: []string{"h2", "http/1.1"}}
	switch {
	case config.APITLSCertificate != "" || config.APITLSKey != "":
		files := &certificateFiles{config: config, logger: env.Logger}
		tlsConfig.GetCertificate = files.getCertificate
		_, err := files.getCertificate(nil)
		return tlsConfig, err
	case IsLoopback(config.APIListen):
		return nil, nil
	default:
		certificate, err := env.Credentials.Node.Parse()
		tlsConfig.Certificates = []tls.Certificate{certificate}
		return tlsConfig, err
	}
}

// certificateFiles rereads the operator's certificate, so that renewing it needs no restart.
type certificateFiles struct {
	config Config
	logger *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadedAt    time.Time
}

func (f *certificateFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.loadedAt) < certificateReloadInterval {
		return f.certificate, nil
	}
	f.loadedAt = time.Now()
	certificate, err := tls.LoadX509KeyPair(f.config.APITLSCertificate, f.config.APITLSKey)
	switch {
	case err == nil:
		f.certificate = &certificate
	case f.certificate == nil:
		return nil, fmt.Errorf("--api-tls-certificate is %q and --api-tls-key is %q: use a matching pair of PEM files: %w",
			f.config.APITLSCertificate, f.config.APITLSKey, err)
	default:
		f.logger.Warn("cannot reload the API certificate; the previous one stays in use", "error", err)
	}
	return f.certificate, nil
}

func serveHTTP(ctx context.Context, env *node.Env, listener net.Listener, handler http.Handler,
	connectionSlots *slotLimit) error {
	httpServer := &http.Server{
		Handler: handler, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleConnectionTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       newHTTPErrorLog(env.Logger), ConnState: connectionSlots.newConnectionHook(),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			window.EnableEarlyRetransmission(connection)
			return context.WithValue(ctx, connectionKey{}, connection)
		},
	}
	serveError := make(chan error, 1)
	go func() { serveError <- httpServer.Serve(listener) }()
	var err error
	select {
	case err = <-serveError:
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if httpServer.Shutdown(shutdownContext) != nil {
		return errors.Join(err, httpServer.Close())
	}
	return err
}

// limitSendBuffer bounds the kernel's queue for a response. An HTTP/2 connection is left alone,
// because it also carries video and has flow control for each stream.
func limitSendBuffer(httpRequest *http.Request, size int) {
	connection := httpRequest.Context().Value(connectionKey{})
	if tlsConnection, ok := connection.(*tls.Conn); ok {
		connection = tlsConnection.NetConn()
	}
	if tcpConnection, ok := connection.(*net.TCPConn); ok && httpRequest.ProtoMajor == 1 {
		_ = tcpConnection.SetWriteBuffer(size) // fails only on a closed connection
	}
}

// httpErrorWriter logs the errors of net/http at most once a second, since any client can cause them.
type httpErrorWriter struct {
	logger   *slog.Logger
	throttle rate.Sometimes
}

func newHTTPErrorLog(logger *slog.Logger) *log.Logger {
	return log.New(&httpErrorWriter{logger: logger, throttle: rate.Sometimes{Interval: time.Second}}, "", 0)
}

func (w *httpErrorWriter) Write(message []byte) (int, error) {
	w.throttle.Do(func() { w.logger.Warn("HTTP connection failed", "error", strings.TrimSpace(string(message))) })
	return len(message), nil
}
