package publisher_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/eventlog/store"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func listOutboxFiles(t *testing.T, dataDirectory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "event-outbox", pattern))
	require.NoError(t, err)
	return paths
}

// startAfterCrash starts a publisher on a copy of the outbox files of capture-0 that match pattern, once there are any.
func startAfterCrash(t *testing.T, c *eventlogtest.Cluster, pattern string) (*publisher.Publisher, string) {
	crashedDirectory := c.Envs["capture-0"].Config.DataDir
	c.WaitUntil(func() bool { return len(listOutboxFiles(t, crashedDirectory, pattern)) > 0 })
	env := nodetest.NewEnv(t, "capture-0", cluster.RoleCapture).GetEventEnvironment()
	directory := filepath.Join(env.DataDir, "event-outbox")
	require.NoError(t, os.Mkdir(directory, 0o700))
	for _, path := range listOutboxFiles(t, crashedDirectory, pattern) {
		require.NoError(t, os.Link(path, filepath.Join(directory, filepath.Base(path))))
	}
	restarted := publisher.New(env, c)
	t.Cleanup(restarted.Close)
	return restarted, env.DataDir
}

func TestUnstoredEventSurvivesACrash(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 2)
	crashed := c.StartPublisher("capture-0")
	c.BlockTraffic("capture-0", "record-0", "record-1")
	crashed.Publish(eventlogtest.MakeAlert("unstored", 1))
	_, dataDirectory := startAfterCrash(t, c, "*[0-9]")
	c.WaitUntilListed("unstored")
	c.WaitUntil(func() bool { return len(listOutboxFiles(t, dataDirectory, "*[0-9]")) == 0 })
}

func TestEventsBeyondTheMemoryLimitAreStoredLater(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 2)
	source := c.StartPublisher("capture-0")
	c.BlockTraffic("capture-0", "record-0", "record-1")
	for range 33 { // Each counts toward the limit, but a store keeps one, which saves seconds under the race detector.
		source.Publish(cluster.Event{Type: cluster.EventGap, ID: "filler", Time: 1, Data: make([]byte, 1<<20)})
	}
	source.Publish(eventlogtest.MakeAlert("overflow", 1))
	require.NoError(t, source.Sync())
	require.Less(t, source.CountPending(), 34, "the last events are only in the outbox")
	c.BlockTraffic("capture-0")
	c.WaitUntilListed("overflow")
}

func TestPositionsIncreaseAcrossARestartWithAnEarlierClock(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 0)
	c.Envs["capture-0"] = c.AddNode(t, "capture-0", cluster.RoleCapture)
	c.Envs["capture-0"].Clock.Adjust(time.Hour, 0)
	crashed := publisher.New(c.Envs["capture-0"].GetEventEnvironment(), c)
	defer crashed.Close()
	restarted, _ := startAfterCrash(t, c, "position")
	require.Greater(t, restarted.GetPosition(), crashed.GetPosition())
}

func TestPublisherHasUnstoredEventsUntilThoseOfItsOutboxAreStored(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 0)
	crashed := c.StartPublisher("capture-0")
	c.WaitUntil(func() bool { return !crashed.HasUnstoredEvents() }) // It is true while the outbox is being written.
	crashed.Publish(eventlogtest.MakeAlert("unstored", 1))
	require.True(t, crashed.HasUnstoredEvents())
	restarted, _ := startAfterCrash(t, c, "*[0-9]")
	require.True(t, restarted.HasUnstoredEvents())
	c.StartStore("record-0", store.Options{})
	c.StartStore("record-1", store.Options{})
	c.WaitUntil(func() bool { return !restarted.HasUnstoredEvents() })
}
