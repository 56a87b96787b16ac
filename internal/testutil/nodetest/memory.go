package nodetest

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/simulation/workload"
	"github.com/faircam/faircam/internal/testutil/memorynet"
)

// MemoryNetwork connects nodes through package memorynet, so that they can run on the virtual clock of
// package synctest. The address of each node is its name.
type MemoryNetwork struct {
	authority *pki.Authority
	addresses sync.Map // memorynet addresses by node name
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
	listener := memorynet.Listen()
	n.addresses.Store(name, listener.Addr().String())
	partition := &rpc.Partition{}
	env := &node.Env{
		Config: node.Config{Role: role, Name: name, Machine: name, Advertise: name, Scheduler: fairqueue.DRR},
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name), Clock: clock.New(),
		Metrics: prometheus.NewRegistry(), Credentials: credentials, Cipher: cipher, Work: workload.NewRunner(0, 0),
		Server: rpc.NewServer(listener, tlsConfig, partition), Client: rpc.NewClient(tlsConfig, partition),
		Partition: partition,
	}
	env.Client.DialContext = n.dialNode
	t.Cleanup(func() {
		env.Client.Close()
		env.Server.Close()
	})
	return env
}

func (n *MemoryNetwork) dialNode(ctx context.Context, network, name string) (net.Conn, error) {
	address, found := n.addresses.Load(name)
	if !found {
		return nil, &net.AddrError{Err: "no such node", Addr: name}
	}
	return memorynet.DialContext(ctx, network, address.(string))
}
