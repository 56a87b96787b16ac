package transport

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
	"github.com/faircam/faircam/internal/testutil/videologtest"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

const serverName = "record-0"

// singleAddress resolves every name except "unknown" to the server.
type singleAddress struct{ protocol.Directory }

func (singleAddress) GetNode(name string) (cluster.Node, bool) {
	return cluster.Node{Name: name, Address: serverName}, name != "unknown"
}

func runWithServer(t *testing.T, handler Handler, test func(t *testing.T, client *Client, server *node.Env)) {
	clocktest.Run(t, func(t *testing.T) {
		network := nodetest.NewMemoryNetwork(t)
		server := network.NewEnv(t, serverName, cluster.RoleRecord)
		Serve(server.Server, handler)
		client := NewClient(network.NewEnv(t, "capture-0", cluster.RoleCapture).Client, singleAddress{})
		defer client.Close()
		test(t, client, server)
	})
}

func startCall(client *Client, name string, request protocol.Request) <-chan protocol.Response {
	result := make(chan protocol.Response, 2) // A second call of done would be received.
	client.Call(name, request, func(response protocol.Response) { result <- response })
	return result
}

// hangReads answers everything except reads.
func hangReads(ctx context.Context, _ rpc.Peer, request protocol.Request, reply func(protocol.Response)) {
	if request.Kind == protocol.KindRead {
		<-ctx.Done()
	}
	reply(protocol.Response{Status: protocol.StatusOK})
}

func TestAnswersInAnyOrderReachTheirCallsWithTheirSegments(t *testing.T) {
	const callCount = 300
	echo := func(_ context.Context, _ rpc.Peer, request protocol.Request, reply func(protocol.Response)) {
		time.AfterFunc(time.Duration(callCount-request.Sequence)*time.Millisecond, func() {
			reply(protocol.Response{Status: protocol.StatusOK, Incarnation: request.Sequence, Segment: request.Segment})
		})
	}
	runWithServer(t, echo, func(t *testing.T, client *Client, server *node.Env) {
		var calls sync.WaitGroup
		for sequence := range uint64(callCount) {
			calls.Go(func() {
				sent := videologtest.BuildSegment("a", clock.Interval{Start: 1, End: 2}, make([]byte, 1+100*sequence))
				expected := sent.Header
				if sequence%2 == 0 {
					server.Cipher.Encrypt(&sent)
				}
				response := <-startCall(client, serverName, protocol.Request{
					Kind: protocol.KindCopy, Sequence: sequence, Segment: sent,
				})
				assert.Equal(t, sequence, response.Incarnation)
				assert.NoError(t, server.Cipher.Decrypt(&response.Segment))
				assert.Equal(t, expected, response.Segment.Header)
			})
		}
		calls.Wait()
	})
}

func TestHungReadsDelayNoOtherKindAndTimeOut(t *testing.T) {
	runWithServer(t, hangReads, func(t *testing.T, client *Client, _ *node.Env) {
		var read <-chan protocol.Response
		for range 2 * maxConcurrentReads {
			read = startCall(client, serverName, protocol.Request{Kind: protocol.KindRead})
		}
		time.Sleep(time.Second)
		start := time.Now()
		for _, kind := range []protocol.Kind{protocol.KindPing, protocol.KindFence} {
			require.Equal(t, protocol.StatusOK, (<-startCall(client, serverName, protocol.Request{Kind: kind})).Status)
			require.Zero(t, client.GetSilence(serverName, kind))
		}
		require.Zero(t, time.Since(start))
		require.Equal(t, time.Second, client.GetSilence(serverName, protocol.KindRead))
		require.Equal(t, protocol.StatusUnavailable, (<-read).Status)
		require.Equal(t, CallTimeout-time.Second, time.Since(start))
	})
}

func TestCallFailsOnceWhenItsServerStops(t *testing.T) {
	var requestCount atomic.Int64
	ignore := func(context.Context, rpc.Peer, protocol.Request, func(protocol.Response)) { requestCount.Add(1) }
	runWithServer(t, ignore, func(t *testing.T, client *Client, server *node.Env) {
		result := startCall(client, serverName, protocol.Request{Kind: protocol.KindAnnounce})
		time.Sleep(time.Second)
		server.Close()
		start := time.Now()
		require.Equal(t, protocol.StatusUnavailable, (<-result).Status)
		require.Zero(t, time.Since(start))
		time.Sleep(2 * CallTimeout)
		require.Empty(t, result)
		require.EqualValues(t, 1, requestCount.Load())
	})
}

func TestCallIsNotAnsweredByAnotherNodeAtTheSameAddress(t *testing.T) {
	runWithServer(t, hangReads, func(t *testing.T, client *Client, _ *node.Env) {
		for name, expected := range map[string]string{
			"record-1": `now belongs to "record-0"`, "unknown": "not in this node's view",
		} {
			response := <-startCall(client, name, protocol.Request{Kind: protocol.KindPing})
			require.Equal(t, protocol.StatusUnavailable, response.Status)
			require.Contains(t, response.Message, expected)
		}
	})
}

func TestRepairReadsOfAllPeersShareOneLimitThatNoPeerKeeps(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		network := nodetest.NewMemoryNetwork(t)
		var runningCount atomic.Int64
		Serve(network.NewEnv(t, serverName, cluster.RoleRecord).Server,
			func(ctx context.Context, _ rpc.Peer, request protocol.Request, reply func(protocol.Response)) {
				if request.Camera == "hung" {
					runningCount.Add(1)
					defer runningCount.Add(-1)
					<-ctx.Done()
				}
				reply(protocol.Response{Status: protocol.StatusOK})
			})
		clients := make([]*Client, 4)
		for index := range clients {
			clients[index] = NewClient(network.NewEnv(t, fmt.Sprint("record-", index+1), cluster.RoleRecord).Client, singleAddress{})
			defer clients[index].Close()
		}
		for index := range maxRepairReads + 1 {
			startCall(clients[1+index%3], serverName, protocol.Request{Kind: protocol.KindRead, Mode: protocol.ReadForRepair, Camera: "hung"})
		}
		time.Sleep(time.Second)
		require.EqualValues(t, maxRepairReads, runningCount.Load())
		require.Equal(t, protocol.StatusOK, (<-startCall(clients[0], serverName, protocol.Request{Kind: protocol.KindRead})).Status, "a viewer's read")
		response := <-startCall(clients[0], serverName, protocol.Request{Kind: protocol.KindRead, Mode: protocol.ReadForRepair})
		require.Equal(t, protocol.StatusOK, response.Status, response.Message)
	})
}
