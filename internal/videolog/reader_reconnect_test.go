package videolog

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
	"github.com/faircam/faircam/internal/videolog/protocol"
	"github.com/faircam/faircam/internal/videolog/transport"
)

// nameResolver is a Control that only resolves the nodes of a nodetest.MemoryNetwork.
type nameResolver struct{ Control }

func (nameResolver) GetNode(name string) (cluster.Node, bool) {
	return cluster.Node{Name: name, Address: name}, true
}

// startQueriedNode returns a gateway, and a function that sends a required query from it to a record node.
// That node calls beforeReply for each request.
func startQueriedNode(t *testing.T, beforeReply func(context.Context)) (*node.Env, func() protocol.Status) {
	network := nodetest.NewMemoryNetwork(t)
	gateway, record := network.NewEnv(t, "gateway-0", cluster.RoleGateway),
		network.NewEnv(t, "record-0", cluster.RoleRecord)
	transport.Serve(record.Server,
		func(ctx context.Context, _ rpc.Peer, _ protocol.Request, reply func(protocol.Response)) {
			beforeReply(ctx)
			reply(protocol.Response{Status: protocol.StatusOK})
		})
	reader := NewReader(gateway.GetVideoEnvironment(), nameResolver{})
	t.Cleanup(reader.Close)
	return gateway, func() (status protocol.Status) {
		reader.queryNodes(t.Context(), []string{"record-0"}, protocol.Request{Kind: protocol.KindList}, requiredAnswerTimeout,
			func(received answer) time.Duration {
				status = received.Status
				return 0
			})
		return status
	}
}

func TestRequiredQueryWaitsForARetransmissionAfterLongSilence(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		resumeTime := time.Now().Add(requiredAnswerTimeout + rpc.MaxRetransmissionInterval)
		_, sendQuery := startQueriedNode(t, func(ctx context.Context) { concurrency.Sleep(ctx, time.Until(resumeTime)) })
		require.Equal(t, protocol.StatusUnavailable, sendQuery())
		require.Equal(t, protocol.StatusOK, sendQuery())
	})
}

func TestQueryIsResentOnceAfterItsConnectionFails(t *testing.T) {
	for failureCount, expected := range map[int32]protocol.Status{1: protocol.StatusOK, 2: protocol.StatusUnavailable} {
		clocktest.Run(t, func(t *testing.T) {
			var requestCount atomic.Int32
			connections := make(chan net.Conn, 1)
			gateway, sendQuery := startQueriedNode(t, func(context.Context) {
				if conn := <-connections; requestCount.Add(1) <= failureCount {
					_ = conn.Close()
				}
			})
			dial := gateway.Client.DialContext
			gateway.Client.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := dial(ctx, network, address)
				connections <- conn
				return conn, err
			}
			require.Equal(t, expected, sendQuery())
		})
	}
}
