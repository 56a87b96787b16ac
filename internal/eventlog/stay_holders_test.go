package eventlog_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

const sceneKey = "scene/camera"

// holderCluster has the record nodes 0 to 11, of which the last three are the event group, and one camera.
type holderCluster struct {
	eventlogtest.Control
	t         *testing.T
	client    *eventlog.Client
	partition *rpc.Partition
	caches    []*eventlog.StayCache
}

func getRecordNames(indexes ...int) (names []string) {
	for _, index := range indexes {
		names = append(names, fmt.Sprint("record-", index))
	}
	return names
}

func newHolderCluster(t *testing.T) *holderCluster {
	c, network := &holderCluster{t: t}, nodetest.NewMemoryNetwork(t)
	for index := range 12 {
		name := getRecordNames(index)[0]
		env := network.NewEnv(t, name, cluster.RoleRecord)
		c.Update(func(state *eventlogtest.State) {
			state.Nodes = append(state.Nodes, cluster.Node{Name: name, Role: cluster.RoleRecord, Machine: name, Address: env.Config.Advertise})
		})
		c.caches = append(c.caches, &eventlog.StayCache{})
		eventlog.ExchangeStaysMethod.HandleAtTicks(env.Server, rpc.FromCapture, c.caches[index].ExchangeStays)
	}
	c.Update(func(state *eventlogtest.State) {
		state.Settings.ClusterVersion, state.Cameras = cluster.FormatVersion3, []cluster.Camera{{ID: "camera"}}
		state.EventGroup = cluster.EventGroup{Version: 1, Current: cluster.NewMajorityQuorum(state.Nodes[9:])}
	})
	env := network.NewEnv(t, "capture-0", cluster.RoleCapture)
	c.client, c.partition = eventlog.NewClient(env.Client, c), env.Partition
	t.Cleanup(func() {
		c.partition.SetRules(rpc.PartitionRules{})
		time.Sleep(time.Second) // Blocked writes end.
		c.client.Close()
	})
	return c
}

func (c *holderCluster) openEpoch(memberIndexes ...int) {
	c.Update(func(state *eventlogtest.State) {
		state.Cameras[0].Epochs = append(state.Cameras[0].Epochs,
			cluster.Epoch{Nodeset: getRecordNames(memberIndexes...), OpenedAt: clock.FromStd(time.Now())})
	})
}

func (c *holderCluster) exchange(exchange eventlog.StayExchange) (reports []string) {
	exchange.Retention = time.Hour
	answer, err := c.client.ExchangeStays(c.t.Context(), exchange, clock.FromStd(time.Now()))
	require.NoError(c.t, err)
	for _, report := range answer[sceneKey] {
		reports = append(reports, string(report))
	}
	return reports
}

// writeScene returns the indexes of the record nodes that then have content.
func (c *holderCluster) writeScene(content string) (holderIndexes []int) {
	c.exchange(eventlog.StayExchange{Reports: map[string][]byte{sceneKey: []byte(content)}})
	time.Sleep(2 * time.Second)
	for index, cache := range c.caches {
		answer, _ := cache.ExchangeStays(c.t.Context(), eventlog.StayExchange{Cameras: []string{sceneKey}})
		if len(answer) > 0 && string(answer[sceneKey][0]) == content {
			holderIndexes = append(holderIndexes, index)
		}
	}
	return holderIndexes
}

func (c *holderCluster) readScenes() []string {
	return c.exchange(eventlog.StayExchange{Cameras: []string{sceneKey}, PrefersReports: true})
}

func TestReportsAreOnRecentNodesetsAndNotOnTheEventGroup(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := newHolderCluster(t)
		require.Equal(t, []int{9, 10, 11}, c.writeScene("before the first epoch"))
		c.openEpoch(0, 1, 2, 3)
		require.Equal(t, []string{"before the first epoch"}, c.readScenes())
		require.Equal(t, []int{0, 1, 2}, c.writeScene("first"))
		c.openEpoch(2, 4, 5, 6)
		require.Equal(t, []int{0, 1, 2, 4, 5}, c.writeScene("handover"))
		time.Sleep(eventlog.StayRetention)
		require.Equal(t, []int{2, 4, 5}, c.writeScene("second"))
		for _, name := range getRecordNames(2, 4, 5) {
			c.UpdateNode(name, func(node *cluster.Node) { node.DownSince = 1 })
		}
		require.Equal(t, []int{9, 10, 11}, c.writeScene("without the nodeset"))
	})
}

func TestReportsAreOnTheEventGroupBeforeClusterVersion3(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := newHolderCluster(t)
		c.Update(func(state *eventlogtest.State) { state.Settings.ClusterVersion = cluster.FormatVersion2 })
		c.openEpoch(0, 1, 2, 3)
		require.Equal(t, []int{9, 10, 11}, c.writeScene("scene"))
		require.Equal(t, []string{"scene"}, c.readScenes())
	})
}

func TestSuccessorReadsTheNewestReportWithoutWaitingForASilentHolder(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := newHolderCluster(t)
		c.openEpoch(0, 1, 2, 3)
		c.writeScene("outdated")
		c.openEpoch(4, 5, 6, 7)
		time.Sleep(eventlog.StayRetention)
		c.writeScene("newest")
		c.openEpoch(0, 4, 8, 7)
		c.partition.SetRules(rpc.PartitionRules{BlockTo: getRecordNames(4)})
		start := time.Now()
		require.ElementsMatch(t, []string{"outdated", "newest"}, c.readScenes())
		require.Less(t, time.Since(start), 100*time.Millisecond)

		c.partition.SetRules(rpc.PartitionRules{BlockTo: getRecordNames(4, 5, 6)})
		require.Equal(t, []string{"outdated"}, c.readScenes(), "an unreachable nodeset fails no exchange")
	})
}
