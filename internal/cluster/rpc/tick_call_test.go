package rpc

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const doubleValue Method[int, int] = "test.v1/Double"

func handleDouble(server *Server, callers Callers) {
	doubleValue.HandleAtTicks(server, callers, func(_ context.Context, value int) (int, error) {
		if value < 0 {
			return 0, errors.New("value is negative")
		}
		return 2 * value, nil
	})
}

func requireDoubled(t *testing.T, client *Client, address string, value int) {
	t.Helper()
	doubled, err := doubleValue.CallAtTicks(t.Context(), client, address, value)
	require.NoError(t, err)
	require.Equal(t, 2*value, doubled)
}

func TestCallsAtTicksShareAConnectionAndReplaceABrokenOne(t *testing.T) {
	server, client := startServer(t, nil)
	handleDouble(server, FromCapture)
	var dialCount atomic.Int32
	dial := client.DialContext
	client.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return dial(ctx, network, address)
	}
	requireDoubled(t, client, server.Address(), 1)
	requireDoubled(t, client, server.Address(), 2)
	require.EqualValues(t, 1, dialCount.Load())

	server.Revocations.conns.Range(func(conn, _ any) bool { return conn.(*peerConn).Close() == nil })
	requireDoubled(t, client, server.Address(), 3)
	require.EqualValues(t, 2, dialCount.Load())

	_, err := doubleValue.CallAtTicks(t.Context(), client, server.Address(), -1)
	require.EqualError(t, err, "value is negative")
	require.EqualValues(t, 2, dialCount.Load())

	doubled, err := doubleValue.Call(t.Context(), client, server.Address(), 4)
	require.NoError(t, err, "an earlier release calls through gRPC")
	require.Equal(t, 8, doubled)

	client.Close()
	_, err = doubleValue.CallAtTicks(t.Context(), client, server.Address(), 1)
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestConcurrentCallsAtTicksGetTheirOwnAnswers(t *testing.T) {
	for _, isLocal := range []bool{false, true} {
		server, client := startServer(t, nil)
		handleDouble(server, FromCapture)
		if isLocal {
			client.LocalServers = &LocalServers{}
			client.LocalServers.Add(server.Address(), server)
		}
		var group sync.WaitGroup
		for first := range 4 {
			group.Go(func() {
				for value := first * 10; value < first*10+2; value++ {
					doubled, err := doubleValue.CallAtTicks(t.Context(), client, server.Address(), value)
					assert.NoError(t, err)
					assert.Equal(t, 2*value, doubled)
				}
			})
		}
		group.Wait()
	}
}

func TestCanceledCallAtTicksLeavesNoAnswerForTheNext(t *testing.T) {
	server, client := startServer(t, nil)
	ctx, cancel := context.WithCancel(t.Context())
	returned := make(chan struct{})
	doubleValue.HandleAtTicks(server, FromCapture, func(_ context.Context, value int) (int, error) {
		if value == 1 {
			cancel()
			<-returned
		}
		return 2 * value, nil
	})
	_, err := doubleValue.CallAtTicks(ctx, client, server.Address(), 1)
	close(returned)
	require.ErrorIs(t, err, context.Canceled)
	requireDoubled(t, client, server.Address(), 2)
}

func TestCallAtTicksChecksTheCallersRole(t *testing.T) {
	server, client := startServer(t, nil)
	handleDouble(server, FromGateway)
	_, err := doubleValue.CallAtTicks(t.Context(), client, server.Address(), 1)
	require.Error(t, err)
}
