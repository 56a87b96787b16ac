package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
)

const acceptRetryDelay = 50 * time.Millisecond

// Server accepts node connections. Handlers can be registered while it runs.
type Server struct {
	Revocations Revocations

	listener   net.Listener
	tlsConfig  *tls.Config
	partition  *Partition
	grpc       *grpc.Server
	grpcConns  chan net.Conn
	localConns chan localConnection
	identity   Peer     // of this node
	methods    sync.Map // full method name to func(grpc.ServerStream) error
	protocols  sync.Map // protocol name to func(context.Context, *FrameConn)
	// getNodeAddress is nil until ServeNodeAddresses.
	getNodeAddress atomic.Pointer[func(name string) string]
	ctx            context.Context
	cancel         context.CancelFunc
	group          sync.WaitGroup
}

// NewServer starts serving a TCP listener. partition is nil unless fault injection is enabled.
func NewServer(listener net.Listener, tlsConfig *tls.Config, partition *Partition) *Server {
	s := &Server{
		listener: listener, partition: partition, grpcConns: make(chan net.Conn), localConns: make(chan localConnection),
		identity: getLocalIdentity(tlsConfig),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.tlsConfig = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config := tlsConfig.Clone()
		config.NextProtos = hello.SupportedProtos
		return config, nil
	}}
	s.grpc = grpc.NewServer(
		grpc.UnknownServiceHandler(s.dispatchCall), grpc.WaitForHandlers(true), grpc.ConnectionTimeout(handshakeTimeout),
		grpc.ForceServerCodec(cborCodec{}), grpc.MaxRecvMsgSize(MaxMessageSize), grpc.ReadBufferSize(0),
		grpc.StaticStreamWindowSize(streamWindowSize), grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 3 * keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	s.group.Go(func() { _ = s.grpc.Serve(grpcListener{listener, s}) })
	s.group.Go(s.acceptConnections)
	s.group.Go(s.acceptLocalConnections)
	return s
}

// Address returns the listener's host:port.
func (s *Server) Address() string { return s.listener.Addr().String() }

// Close ends every connection and waits for the handlers to return.
func (s *Server) Close() {
	s.cancel()
	_ = s.listener.Close()
	s.grpc.Stop()
	s.group.Wait()
}

func (s *Server) acceptConnections() {
	for {
		conn, err := s.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptRetryDelay)
		default:
			s.group.Go(func() { s.serveConnection(conn) })
		}
	}
}

func (s *Server) serveConnection(accepted net.Conn) {
	ctx, cancel := context.WithTimeout(s.ctx, handshakeTimeout)
	conn, err := authenticate(ctx, accepted, tls.Server, s.tlsConfig, s.partition, &s.Revocations, s.answerRevokedPeer)
	cancel()
	if err != nil {
		return
	}
	protocol := conn.ConnectionState().NegotiatedProtocol
	if protocol == grpcProtocol {
		select {
		case s.grpcConns <- conn:
			return
		case <-s.ctx.Done():
		}
	}
	s.serveFrames(protocol, newNetworkFrameConn(conn))
}

func (s *Server) serveFrames(protocol string, conn *FrameConn) {
	defer conn.Close()
	if handler, found := s.protocols.Load(protocol); found {
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		handler.(func(context.Context, *FrameConn))(ctx, conn)
	}
}

func (s *Server) dispatchCall(_ any, stream grpc.ServerStream) error {
	name, _ := grpc.MethodFromServerStream(stream)
	handler, found := s.methods.Load(name)
	if !found {
		return status.Errorf(codes.Unavailable,
			"method %s is not served here: the node is starting, or has another role or version", name)
	}
	return handler.(func(grpc.ServerStream) error)(stream)
}

// grpcListener hands authenticated connections to the gRPC server.
type grpcListener struct {
	net.Listener
	server *Server
}

func (l grpcListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.server.grpcConns:
		return conn, nil
	case <-l.server.ctx.Done():
		return nil, net.ErrClosed
	}
}
