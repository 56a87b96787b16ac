package eventlog

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/clock/clocktest"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/node/nodetest"
)

func TestSilentNodeDoesNotDelayEachReplacementLookup(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		network := nodetest.NewMemoryNetwork(t)
		var nodes []cluster.Node
		for _, name := range []string{"running", "silent"} {
			nodes = append(nodes, cluster.Node{Name: name, Machine: name, Address: name})
			getMethod.Handle(network.NewEnv(t, name, cluster.RoleRecord).Server, func(ctx context.Context, request getRequest) (readResponse, error) {
				if name == "silent" {
					<-ctx.Done()
				}
				return readResponse{Records: []record{{Event: makeAlert(request.ID, 1)}}}, ctx.Err()
			})
		}
		var page readResponse
		for index := range defaultPageSize {
			page.Records = append(page.Records, record{Event: makeAlert(fmt.Sprint("superseded-", index), 2), SupersededBy: fmt.Sprint(index)})
		}
		query, startedAt := &Query{client: network.NewEnv(t, "gateway", cluster.RoleGateway).Client}, time.Now()
		responses, err := query.appendReplacements(t.Context(), nodes, []readResponse{page})
		require.NoError(t, err)
		require.Len(t, findSupersededAlerts(responses), defaultPageSize)
		require.Less(t, time.Since(startedAt), time.Second)
	})
}
