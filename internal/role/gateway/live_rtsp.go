package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/gateway/rtspserver"
)

// openRTSPListener opens --rtsp-listen, if it is set, with TLS wherever the API would have it on that address.
func (s *liveService) openRTSPListener() (serve func(context.Context), err error) {
	config := s.config
	if config.RTSPListen == "" {
		return func(context.Context) {}, nil
	}
	config.APIListen = config.RTSPListen
	tlsConfig, err := buildTLSConfig(s.env, config)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", config.RTSPListen)
	if err != nil {
		return nil, fmt.Errorf("--rtsp-listen is %q: use a free HOST:PORT of this machine: %w", config.RTSPListen, err)
	}
	s.rtspAddress = url.URL{Scheme: "rtsp", Host: listener.Addr().String()}
	if tlsConfig != nil {
		tlsConfig.NextProtos = nil
		listener, s.rtspAddress.Scheme = tls.NewListener(listener, tlsConfig), "rtsps"
	}
	s.env.Logger.Info("serving live video", "url", s.rtspAddress.String())
	return func(ctx context.Context) { s.acceptRTSPConnections(ctx, listener) }, nil
}

// buildRTSPURL returns the URL of a camera's main stream on the host by which the caller reached the API, or "".
func (s *liveService) buildRTSPURL(call *request, query string) string {
	address := s.rtspAddress
	if address.Host == "" {
		return ""
	}
	if public, err := url.Parse(call.getPublicURL()); err == nil && net.ParseIP(address.Hostname()).IsUnspecified() {
		address.Host = net.JoinHostPort(public.Hostname(), address.Port())
	}
	address.Path, address.RawQuery = "/cameras/"+call.camera.ID+"/main", query
	return address.String()
}

func (s *liveService) acceptRTSPConnections(ctx context.Context, listener net.Listener) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		connection, err := listener.Accept()
		if err == nil {
			sessions.Go(func() { s.serveRTSPConnection(ctx, connection) })
		} else if errors.Is(err, net.ErrClosed) || !concurrency.Sleep(ctx, principalRefreshInterval) {
			return
		}
	}
}

func (s *liveService) serveRTSPConnection(ctx context.Context, connection net.Conn) {
	defer connection.Close()
	address, _, _ := net.SplitHostPort(connection.RemoteAddr().String())
	client := clientKey{address: address}
	if !s.requestSlots.acquireSlot(client) {
		return
	}
	defer s.requestSlots.releaseSlot(client)
	flow := s.streams.sendWindow.OpenFlow(connection)
	defer flow.Close()
	rtspserver.Serve(ctx, connection, rtspserver.Handler{
		OpenStream: func(describe *base.Request) (rtspserver.Stream, error) {
			return s.openRTSPStream(ctx, connection, describe)
		},
		GetStatus: func(err error) int { return convertError(err).Status },
		Write: func(data []byte) error {
			deadline := time.Now().Add(s.config.APIWriteTimeout)
			ctx, cancel := context.WithDeadline(ctx, deadline)
			defer cancel()
			_ = connection.SetWriteDeadline(deadline)
			return writeThroughFlow(ctx, flow, data, func(chunk []byte, _ bool) error {
				_, err := connection.Write(chunk)
				return err
			})
		},
	})
}

// openRTSPStream accepts a link's signature, or an API token as the password of any user name.
func (s *liveService) openRTSPStream(ctx context.Context, connection net.Conn, describe *base.Request) (rtspserver.Stream,
	error) {
	parts := strings.Split(strings.Trim(describe.URL.Path, "/"), "/")
	if len(parts) != 3 || parts[0] != "cameras" || parts[2] != "main" && parts[2] != substreamName {
		return nil, newProblem(http.StatusNotFound, "use /cameras/ID/main or /cameras/ID/sub")
	}
	httpRequest := (&http.Request{
		Method: http.MethodGet, URL: (*url.URL)(describe.URL), RemoteAddr: connection.RemoteAddr().String(),
		Header: http.Header{"Authorization": describe.Header["Authorization"]},
	}).WithContext(ctx)
	if _, token, found := httpRequest.BasicAuth(); found {
		httpRequest.Header.Set("Authorization", "Bearer "+token)
	}
	call, err := s.authorizeLiveView(httpRequest, parts[1])
	return func(ctx context.Context, send func(media.Frame) error) error {
		return s.streams.videoSlots.runInSlot(call, func() error { return s.sendFrames(ctx, call, parts[2], send) })
	}, err
}
