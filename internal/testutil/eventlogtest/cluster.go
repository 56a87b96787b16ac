package eventlogtest

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/membership"
	"github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/eventlog/store"
	"github.com/faircam/faircam/internal/testutil/loopbacktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

const (
	// Timeout bounds each wait of a test.
	Timeout      = 20 * time.Second
	pollInterval = 10 * time.Millisecond
)

// Cluster runs event stores in this process, and the real planning of their group.
type Cluster struct {
	Control
	// Client is that of a gateway named "reader", which is not registered.
	Client *eventlog.Client
	// Envs and Directories have the latest value for each node name. Only the test's goroutine uses them.
	Envs        map[string]*node.Env
	Directories map[string]string
	// IsControlDown stops the planning.
	IsControlDown atomic.Bool

	t      testing.TB
	stores sync.Map // running ones, by name
}

// NewCluster starts the stores record-0, record-1 and so on, and waits for their group.
func NewCluster(t testing.TB, storeCount int) *Cluster {
	c := &Cluster{t: t, Envs: map[string]*node.Env{}, Directories: map[string]string{}}
	for index := range storeCount {
		c.StartStore(fmt.Sprintf("record-%d", index), store.Options{})
	}
	c.Envs["reader"] = nodetest.NewEnv(t, "reader", cluster.RoleGateway)
	c.Client = eventlog.NewClient(c.Envs["reader"].Client, c)
	t.Cleanup(c.Client.Close)
	go func() {
		for concurrency.Sleep(t.Context(), pollInterval) {
			if !c.IsControlDown.Load() {
				c.planGroup()
			}
		}
	}()
	if storeCount > 1 {
		c.WaitForGroup(min(storeCount, cluster.MaxEventGroupSize))
	}
	return c
}

func (c *Cluster) planGroup() {
	var candidates []membership.Candidate
	c.Update(func(state *State) {
		for _, registered := range state.Nodes {
			if registered.Role == cluster.RoleRecord {
				candidates = append(candidates, membership.Candidate{Node: registered})
			}
		}
	})
	slices.SortFunc(candidates, func(a, b membership.Candidate) int { return cmp.Compare(a.Name, b.Name) })
	for index := range candidates {
		if running := c.GetStore(candidates[index].Name); running != nil {
			candidates[index].Report = running.GetReport()
		}
	}
	c.Update(func(state *State) {
		state.EventGroup, _ = membership.Plan(state.EventGroup, candidates, clock.FromStd(time.Now()))
	})
}

// WaitForGroup waits until the group has memberCount members, none of which is leaving or in excluded, and no member
// is being replaced. It returns their names.
func (c *Cluster) WaitForGroup(memberCount int, excluded ...string) (names []string) {
	c.t.Helper()
	c.WaitUntil(func() bool {
		group := c.GetEventGroup()
		names = nil
		for _, member := range group.Current.Members {
			names = append(names, member.Name)
		}
		return group.Previous == nil && len(names) == memberCount && !slices.ContainsFunc(excluded, group.HasMember)
	})
	return names
}

// StartStore starts or restarts a record node. Without options.Directory it has an empty disk.
func (c *Cluster) StartStore(name string, options store.Options, nodeOptions ...func(*node.Config)) *store.Store {
	if options.Directory == "" {
		options.Directory = c.t.TempDir() + "/events"
	}
	_, isKnown := c.GetNode(name)
	// All tests share one certificate authority, so another test's store must not get the port of a stopped one.
	reservePort := func(config *node.Config) { config.Listen = loopbacktest.ReserveAddress(c.t) }
	env := c.AddNode(c.t, name, cluster.RoleRecord, slices.Insert(slices.Clone(nodeOptions), 0, reservePort)...)
	if !isKnown {
		c.UpdateNode(name, func(added *cluster.Node) { added.JoinedAt = env.Clock.Now() })
	}
	started := store.Open(env.GetEventEnvironment(), c, options)
	c.Envs[name], c.Directories[name] = env, options.Directory
	c.stores.Store(name, started)
	c.t.Cleanup(func() {
		env.Close()
		_ = started.Close() // A test may have made it fail.
	})
	return started
}

// GetStore returns nil unless the node is running.
func (c *Cluster) GetStore(name string) *store.Store {
	running, _ := c.stores.Load(name)
	found, _ := running.(*store.Store)
	return found
}

// StopStore stops a record node without telling control.
func (c *Cluster) StopStore(name string) {
	c.Envs[name].Close()
	if running, found := c.stores.LoadAndDelete(name); found {
		_ = running.(*store.Store).Close() // A test may have made it fail.
	}
}

// RestartStore starts a stopped record node with its disk.
func (c *Cluster) RestartStore(name string) *store.Store {
	return c.StartStore(name, store.Options{Directory: c.Directories[name]})
}

// StartPublisher starts a capture node.
func (c *Cluster) StartPublisher(name string) *publisher.Publisher {
	c.Envs[name] = c.AddNode(c.t, name, cluster.RoleCapture)
	started := publisher.New(c.Envs[name].GetEventEnvironment(), c)
	c.t.Cleanup(started.Close)
	return started
}

// BlockTraffic cuts the node with the given name off from peers, and ends its earlier partition.
func (c *Cluster) BlockTraffic(name string, peers ...string) {
	c.Envs[name].Partition.SetRules(rpc.PartitionRules{BlockFrom: peers, BlockTo: peers})
}

// WaitUntil fails the test unless condition holds within Timeout.
func (c *Cluster) WaitUntil(condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, Timeout, pollInterval)
}

// MakeAlert returns an alert of camera-0.
func MakeAlert(id string, captureTime clock.Time) cluster.Event {
	return cluster.Event{Type: cluster.EventAlert, ID: id, Camera: "camera-0", Time: captureTime, Alert: &cluster.Alert{}}
}

// StoreAlerts stores count alerts, whose snapshots are their IDs, and returns the IDs in time order.
func (c *Cluster) StoreAlerts(source *publisher.Publisher, prefix string, count int) (ids []string) {
	c.t.Helper()
	for index := range count {
		event := MakeAlert(fmt.Sprintf("%s-%d", prefix, index), clock.FromStd(time.Now()))
		event.Snapshot = []byte(event.ID)
		source.Publish(event)
		ids = append(ids, event.ID)
	}
	c.WaitUntil(func() bool { return source.CountPending() == 0 })
	return ids
}

// ListIDs reads all pages.
func (c *Cluster) ListIDs(t require.TestingT, options eventlog.ListOptions) (ids []string) {
	for {
		page, err := c.Client.List(c.t.Context(), options)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Events), options.GetLimit())
		for _, event := range page.Events {
			ids = append(ids, event.ID)
		}
		if options.After = page.Next; page.Next == nil {
			return ids
		}
	}
}

// WaitUntilListed waits until the stored alerts are exactly the expected ones.
func (c *Cluster) WaitUntilListed(expected ...string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		require.Equal(t, expected, c.ListIDs(t, eventlog.ListOptions{Type: cluster.EventAlert}))
	}, Timeout, pollInterval)
}
