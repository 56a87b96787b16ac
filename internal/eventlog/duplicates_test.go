package eventlog

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func TestSilentNodeDoesNotDelayEachReplacementLookup(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		network := nodetest.NewMemoryNetwork(t)
		var nodes []cluster.Node
		for _, name := range []string{"running", "silent"} {
			nodes = append(nodes, cluster.Node{Name: name, Machine: name, Address: name})
			getMethod.Handle(network.NewEnv(t, name, cluster.RoleRecord).Server,
				rpc.FromCapture.Or(rpc.FromRecord).Or(rpc.FromGateway),
				func(ctx context.Context, request getRequest) (readResponse, error) {
					if name == "silent" {
						<-ctx.Done()
					}
					return readResponse{Records: []record{{Event: makeAlert(request.ID, 1)}}}, ctx.Err()
				})
		}
		var page readResponse
		for index := range defaultPageSize {
			page.Records = append(page.Records, record{
				Event: makeAlert(fmt.Sprint("superseded-", index), 2), SupersededBy: fmt.Sprint(index),
			})
		}
		query, startedAt := &Query{client: network.NewEnv(t, "gateway", cluster.RoleGateway).Client}, time.Now()
		responses, err := query.appendReplacements(t.Context(), nodes, []readResponse{page})
		require.NoError(t, err)
		require.Len(t, findSupersededAlerts(responses), defaultPageSize)
		require.Less(t, time.Since(startedAt), time.Second)
	})
}

func TestSupersededAlertIsHiddenWhenItsReplacementIsOutsideTheList(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	require.NoError(t, c.stores[0].writeRecords("partner", []record{
		{Event: makeAlert("replacement", 1)}, {Event: makeAlert("superseded", 2), SupersededBy: "replacement"},
		{Event: makeAlert("next", 3)},
	}))
	require.Equal(t, []string{"next"}, c.listIDs(t, ListOptions{
		Type: cluster.EventAlert, Interval: clock.Interval{Start: 2},
	}))
	require.Equal(t, []string{"replacement", "next"}, c.listIDs(t, ListOptions{Type: cluster.EventAlert, Limit: 1}))
}

func TestListOmitsASecondIDBeforeItsMarkIsStored(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	alerts := []record{
		{Event: makeAlert("delivered", 100), Source: "standby", CoversFrom: 45},
		{Event: makeAlert("delivered", 101), Source: "successor", CoversFrom: 81},
		{Event: makeAlert("duplicate", 90), Source: "owner", CoversFrom: 70},
		{Event: makeAlert("later intrusion", 130), Source: "owner", CoversFrom: 110},
	}
	feed := &Feed{deliveredAlerts: alertIndex{}}
	feed.deliveredAlerts.findOrAdd(&alerts[0])
	c.query.SetFeed(feed)
	require.NoError(t, c.stores[0].writeRecords("partner", alerts))
	require.Equal(t, []string{"delivered", "later intrusion"}, c.listIDs(t, ListOptions{Type: cluster.EventAlert}))
}
