package bench

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/lab/scenario"
	"github.com/faircam/faircam/internal/testutil/loopbacktest"
)

func TestFailedShardEndsTheCoordinatorAndTheShardsThatWait(t *testing.T) {
	first, plan := Command{ShardCount: 3, Coordinator: loopbacktest.ReserveAddress(t), SimulatorToken: "token"}, &scenario.Plan{}
	server, err := first.startShardServer(plan)
	require.NoError(t, err)
	waiting, failing := first, first
	waiting.ShardIndex, failing.ShardIndex = 1, 2
	startErrors := make(chan error)
	go func() {
		startErrors <- waiting.callCoordinator(t.Context(), plan, http.MethodGet, "start", nil, &startMessage{})
	}()
	require.NoError(t, pollUntil(t.Context(), shardJoinTimeout, 0, func() error {
		server.mutex.Lock()
		defer server.mutex.Unlock()
		if !server.joined[1] {
			return errors.New("shard 1 has not joined")
		}
		return nil
	}))

	require.Error(t, failing.reportFailure(t.Context(), plan, errors.New("no free port")))
	require.EqualError(t, server.waitForShards(t.Context()), "shard 2 has failed: no free port")
	server.close()
	require.ErrorIs(t, <-startErrors, errRejected)
}
