package nodetest

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/fairqueue"
	"github.com/faircam/faircam/internal/node"
	"github.com/faircam/faircam/internal/pki"
	"github.com/faircam/faircam/internal/rpc"
	"github.com/faircam/faircam/internal/segment"
	"github.com/faircam/faircam/internal/workload"
)

const pipeBufferSize = 256 << 10

// MemoryNetwork connects nodes through pipes, so that they can run on the virtual clock of package
// synctest. The address of each node is its name.
type MemoryNetwork struct {
	authority *pki.Authority
	listeners sync.Map
}

// NewMemoryNetwork returns a network with its own authority, whose certificates are valid on the caller's clock.
func NewMemoryNetwork(t testing.TB) *MemoryNetwork {
	authority, _, err := pki.NewAuthority()
	require.NoError(t, err)
	return &MemoryNetwork{authority: authority}
}

// NewEnv returns a node environment on a machine of its own. Its connections close when the test ends.
func (n *MemoryNetwork) NewEnv(t testing.TB, name string, role cluster.Role) *node.Env {
	credentials, err := n.authority.IssueCredentials(name, role)
	require.NoError(t, err)
	tlsConfig, err := credentials.NewTLSConfig()
	require.NoError(t, err)
	cipher, _ := segment.NewCipher(credentials.DataKey) // a detect node has no key
	listener := bufconn.Listen(pipeBufferSize)
	n.listeners.Store(name, listener)
	partition := &rpc.Partition{}
	env := &node.Env{
		Config: node.Config{Role: role, Name: name, Machine: name, Advertise: name, Scheduler: fairqueue.DRR},
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name), Clock: clock.New(),
		Metrics: prometheus.NewRegistry(), Credentials: credentials, Cipher: cipher, Work: workload.NewRunner(0, 0),
		Server: rpc.NewServer(pipeListener{listener}, tlsConfig, partition), Client: rpc.NewClient(tlsConfig, partition), Partition: partition,
	}
	env.Client.DialContext = n.dialNode
	t.Cleanup(func() {
		env.Client.Close()
		env.Server.Close()
	})
	return env
}

func (n *MemoryNetwork) dialNode(ctx context.Context, _, name string) (net.Conn, error) {
	listener, found := n.listeners.Load(name)
	if !found {
		return nil, &net.AddrError{Err: "no such node", Addr: name}
	}
	return listener.(*bufconn.Listener).DialContext(ctx)
}

// pipeListener reports its closing as a TCP listener does.
type pipeListener struct{ *bufconn.Listener }

func (l pipeListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}
