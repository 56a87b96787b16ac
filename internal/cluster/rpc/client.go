package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
)

const (
	grpcProtocol      = "h2"
	handshakeTimeout  = 5 * time.Second
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 5 * time.Second
	// Static windows bound the bytes behind a slow reader and turn off gRPC's bandwidth probes.
	streamWindowSize     = 1 << 20
	connectionWindowSize = 4 << 20
)

// Client opens connections to other nodes. Calls and streams to one address share a connection.
type Client struct {
	// DialContext opens the connections under TLS. It may be replaced before the first call.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Revocations is shared with clones. It may be replaced before the first call.
	Revocations *Revocations
	// LocalServers is nil or shared with clones. It may be replaced before the first call.
	LocalServers *LocalServers

	tlsConfig *tls.Config
	partition *Partition

	mutex    sync.Mutex
	channels map[string]*grpc.ClientConn // nil after Close
	// idleConns has the connections of Method.CallAtTicks between two calls.
	idleConns map[callTarget]idleConn
}

// NewClient returns a client. partition is nil unless fault injection is enabled.
func NewClient(tlsConfig *tls.Config, partition *Partition) *Client {
	return &Client{
		DialContext: (&net.Dialer{}).DialContext, Revocations: &Revocations{},
		tlsConfig: tlsConfig, partition: partition, channels: map[string]*grpc.ClientConn{},
		idleConns: map[callTarget]idleConn{},
	}
}

// Clone returns a client with its own connections, for traffic that must not queue behind other
// calls. The caller closes it.
func (c *Client) Clone() *Client {
	clone := NewClient(c.tlsConfig, c.partition)
	clone.DialContext, clone.Revocations, clone.LocalServers = c.DialContext, c.Revocations, c.LocalServers
	return clone
}

// Close ends all calls and streams. It does not affect a FrameConn, or a running Method.CallAtTicks.
func (c *Client) Close() {
	c.mutex.Lock()
	channels := c.channels
	c.channels = nil
	for target := range c.idleConns {
		_ = c.removeIdleConn(target).Close()
	}
	c.mutex.Unlock()
	var group sync.WaitGroup
	for _, channel := range channels {
		group.Go(func() { _ = channel.Close() })
	}
	group.Wait()
}

func (c *Client) getChannel(address string) (*grpc.ClientConn, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.channels == nil {
		return nil, net.ErrClosed
	}
	if channel := c.channels[address]; channel != nil {
		return channel, nil
	}
	channel, err := grpc.NewClient("passthrough:///"+address,
		// The dialer returns a connection that is already authenticated and encrypted.
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return c.dial(ctx, address, grpcProtocol)
		}),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(cborCodec{}), grpc.MaxCallRecvMsgSize(MaxMessageSize)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 300 * time.Millisecond,
			},
			MinConnectTimeout: 3 * time.Second,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.WithStaticStreamWindowSize(streamWindowSize), grpc.WithStaticConnWindowSize(connectionWindowSize),
		grpc.WithReadBufferSize(0), // The socket and TLS have buffers, and gRPC's is 32 KiB for each connection.
		grpc.WithIdleTimeout(5*time.Minute),
	)
	if err != nil {
		return nil, fmt.Errorf("create channel to %q: %w", address, err)
	}
	c.channels[address] = channel
	return channel, nil
}

func (c *Client) dial(ctx context.Context, address, protocol string) (*peerConn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := c.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	config := c.tlsConfig.Clone()
	config.NextProtos = []string{protocol}
	return authenticate(ctx, conn, tls.Client, config, c.partition, c.Revocations, func(*peerConn) {})
}
