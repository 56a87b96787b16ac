package gateway

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

var historyNodeCount = flag.Int("history-nodes", 8, "record nodes of BenchmarkAlertHistory, with 75 cameras for each")

const (
	historyDuration        = 14 * 24 * time.Hour
	historyCamerasPerNode  = 75
	historyAlertsPerCamera = 14 * 50
	historyWriterCount     = 512
	historyPublisherCount  = 8
	// historyStateCount alerts are open, as many are acknowledged, and the rest are resolved.
	historyStateCount = 100
)

// randomPairs makes a publisher write each batch to another pair of record nodes.
type randomPairs struct{ *eventlogtest.Control }

func (m randomPairs) ListSubset(role cluster.Role) []cluster.Node {
	nodes := m.ListNodes(role)
	order := rand.Perm(len(nodes))
	return []cluster.Node{nodes[order[0]], nodes[order[1]]}
}

// alertHistory has the state of each alert, in time order.
type alertHistory struct {
	start  clock.Time
	states []string
}

func newAlertHistory(end clock.Time) alertHistory {
	states := slices.Repeat([]string{api.AlertResolved}, *historyNodeCount*historyCamerasPerNode*historyAlertsPerCamera)
	for count, index := range rand.Perm(len(states))[:2*historyStateCount] {
		states[index] = []string{api.AlertOpen, api.AlertAcknowledged}[count%2]
	}
	return alertHistory{start: end.Add(-historyDuration), states: states}
}

func makeHistoryID(index int) string { return fmt.Sprintf("%016x", uint64(index)*0x9e3779b97f4a7c15) }

func (h alertHistory) storeAlert(b *testing.B, publisher *eventlog.Publisher, index int) error {
	// Low camera numbers are the busiest.
	camera := fmt.Sprint("camera-", rand.IntN(1+rand.IntN(*historyNodeCount*historyCamerasPerNode)))
	alert := newAlert(camera, h.start.Add(historyDuration/time.Duration(len(h.states))*time.Duration(index)))
	alert.ID, alert.Snapshot = makeHistoryID(index), nil
	if err := publisher.Store(b.Context(), alert); err != nil || h.states[index] == api.AlertOpen {
		return err
	}
	data, err := json.Marshal(api.AlertUpdate{
		AlertID: alert.ID, Camera: camera, State: h.states[index], User: "operator", Time: alert.Time.Std(),
	})
	if err != nil {
		return err
	}
	return publisher.Store(b.Context(), cluster.Event{
		Type: cluster.EventAlertUpdate, ID: "update-" + alert.ID, Camera: camera, Time: alert.Time, Data: data,
	})
}

// startStores writes the history to new event stores in directory.
func (h alertHistory) startStores(b *testing.B, directory string) *eventlog.Query {
	control := &eventlogtest.Control{}
	for index := range *historyNodeCount {
		name := fmt.Sprint("history-", index)
		store, err := eventlog.OpenStore(control.AddNode(b, name, cluster.RoleRecord), control,
			eventlog.StoreOptions{Directory: directory + "/" + name})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, store.Close()) })
	}
	var publishers [historyPublisherCount]*eventlog.Publisher
	for index := range publishers {
		publishers[index] = eventlog.NewPublisher(control.AddNode(b, fmt.Sprint("source-", index), cluster.RoleCapture),
			randomPairs{control})
		defer publishers[index].Close()
	}
	var group errgroup.Group
	group.SetLimit(historyWriterCount)
	for index := range h.states {
		group.Go(func() error { return h.storeAlert(b, publishers[index%len(publishers)], index) })
	}
	require.NoError(b, group.Wait())
	query := eventlog.NewQuery(control.AddNode(b, "reader", cluster.RoleGateway), control)
	b.Cleanup(query.Close)
	return query
}

func (h alertHistory) listIDs(state string) (ids []string) {
	for index, actual := range slices.Backward(h.states) {
		if actual == state || state == "unresolved" && actual != api.AlertResolved {
			ids = append(ids, makeHistoryID(index))
		}
	}
	return ids
}

// BenchmarkAlertHistory lists the few alerts of a state among 14 days of resolved ones, as `faircam alert list`
// does. Each record node has as many alerts as in the reference layout. The updates do not pass through the
// gateway, so the first list is like the first after an upgrade. The page cache is evicted before each list.
func BenchmarkAlertHistory(b *testing.B) {
	f, directory := newFixture(b), b.TempDir()
	history := newAlertHistory(f.getTime())
	f.server.events = history.startStores(b, directory)
	b.Logf("%d alerts, %d MB per node", len(history.states),
		measure.EvictDirectory(directory)/int64(*historyNodeCount)/1e6)
	listAlerts := func(b *testing.B, state string) float64 {
		measure.EvictDirectory(directory)
		started := time.Now()
		alerts, err := apiclient.ListAll[api.Alert](b.Context(), f.client, "/alerts",
			url.Values{"state": {state}, "order": {"desc"}, "limit": {"1000"}})
		elapsed := time.Since(started)
		require.NoError(b, err)
		require.Equal(b, history.listIDs(state), convertSlice(alerts, func(alert api.Alert) string { return alert.ID }))
		return elapsed.Seconds() * 1000
	}
	b.Logf("first list of open alerts: %.0f ms", listAlerts(b, api.AlertOpen))
	for _, state := range []string{api.AlertOpen, api.AlertAcknowledged, "unresolved"} {
		b.Run(state, func(b *testing.B) {
			var latencies []float64
			for b.Loop() {
				latencies = append(latencies, listAlerts(b, state))
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2], "p50-ms")
			b.ReportMetric(slices.Max(latencies), "max-ms")
		})
	}
}
