package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

const thumbnailSize = 1000

var wholePicture = activity.MakeZoneGrid(nil)

type testNode struct {
	*Store
	fileSystem *vfs.Faulty
}

// testCluster has three record nodes with two disks each, on the virtual clock.
type testCluster struct {
	eventlogtest.Control
	t             *testing.T
	captureEnv    *node.Env
	reader        *activity.Reader
	nodes         map[string]testNode
	limitBytes    atomic.Int64
	isControlDown atomic.Bool
	start         clock.Time // a midnight
}

func (c *testCluster) HasClusterVersion(version int) bool {
	return c.GetSettings().HasClusterVersion(version)
}

func (c *testCluster) FetchCameras(ctx context.Context, ids []string) ([]cluster.Camera, error) {
	if c.isControlDown.Load() {
		return nil, errors.New("no leader")
	}
	return c.Control.FetchCameras(ctx, ids)
}

func runCluster(t *testing.T, test func(*testCluster)) {
	clocktest.Run(t, func(t *testing.T) {
		network := nodetest.NewMemoryNetwork(t)
		c := &testCluster{t: t, captureEnv: network.NewEnv(t, "capture", cluster.RoleCapture), nodes: map[string]testNode{}}
		gateway := network.NewEnv(t, "gateway", cluster.RoleGateway)
		c.reader, c.start = activity.NewReader(gateway.Client, gateway.Clock, c), gateway.Clock.Now()
		c.limitBytes.Store(1 << 30)
		var tasks sync.WaitGroup
		for index := range 3 {
			name, fileSystem := fmt.Sprint("record-", index), vfs.NewFaulty(vfs.NewMemory())
			c.Update(func(state *eventlogtest.State) {
				state.Settings.ClusterVersion = cluster.FormatVersion3
				state.Nodes = append(state.Nodes, cluster.Node{
					Name: name, Machine: name, Address: name, Role: cluster.RoleRecord, State: cluster.NodeActive,
				})
			})
			store := Open(network.NewEnv(t, name, cluster.RoleRecord), c, fileSystem, func() []Disk {
				return []Disk{{"/first", c.limitBytes.Load()}, {"/second", c.limitBytes.Load()}}
			})
			c.nodes[name] = testNode{store, fileSystem}
			tasks.Go(func() { store.Run(t.Context()) })
		}
		t.Cleanup(func() {
			for _, next := range c.nodes {
				next.fileSystem.SetFaults(vfs.Faults{})
			}
			tasks.Wait()
		})
		test(c)
	})
}

func (c *testCluster) makeInterval(start, end time.Duration) clock.Interval {
	return clock.Interval{Start: c.start.Add(start), End: c.start.Add(end)}
}

func addSample(builder *activity.Builder, captureTime clock.Time) {
	builder.AddChanges(captureTime, activity.Grid{})
	builder.AddThumbnail(captureTime, func() []byte { return make([]byte, thumbnailSize) })
}

// runCamera indexes a camera for duration, as a capture node does.
func (c *testCluster) runCamera(builder *activity.Builder, duration time.Duration) {
	for range duration / time.Second {
		addSample(builder, c.captureEnv.Clock.Now())
		time.Sleep(time.Second)
	}
}

// storeInterval indexes an interval of a camera at once.
func (c *testCluster) storeInterval(camera string, interval clock.Interval) {
	builder, sender := activity.NewBuilder(c.captureEnv.Credentials.DataKey, camera), activity.NewSender(c.captureEnv.Client, c)
	var chunks []activity.Chunk
	for captureTime := interval.Start; captureTime <= interval.End; captureTime = captureTime.Add(2 * time.Second) {
		if addSample(builder, captureTime); captureTime.Sub(interval.Start)%activity.FlushInterval == 0 {
			taken, _ := builder.TakeChunks()
			chunks = append(chunks, taken...)
		}
	}
	require.NoError(c.t, sender.SendChunks(c.t.Context(), chunks))
}

func (c *testCluster) search(camera string) activity.Result {
	return c.reader.Search(c.t.Context(), activity.Query{Camera: camera, Interval: c.makeInterval(-72*time.Hour, time.Hour), Region: wholePicture})
}

func (c *testCluster) hasThumbnail(camera string, offset time.Duration) bool {
	found, _ := c.reader.FindThumbnail(c.t.Context(), activity.ThumbnailQuery{
		Camera: camera, Interval: c.makeInterval(offset-5*time.Second, offset+5*time.Second), Time: c.start.Add(offset),
	})
	return found.JPEG != nil
}

func (c *testCluster) listHolders() (names []string) {
	for name, next := range c.nodes {
		if slices.ContainsFunc(next.getDisks(), func(d *disk) bool { return len(d.listFiles()) > 0 }) {
			names = append(names, name)
		}
	}
	return slices.Sorted(slices.Values(names))
}

func (c *testCluster) setDown(isDown bool, names ...string) {
	for _, name := range names {
		c.UpdateNode(name, func(node *cluster.Node) { node.DownSince = map[bool]clock.Time{true: 1}[isDown] })
	}
}

func TestIndexSurvivesEachMachinesFailure(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		writer := activity.StartWriter(c.captureEnv, c)
		builder := writer.OpenBuilder("camera")
		c.runCamera(builder, time.Minute)
		holders := c.listHolders()
		require.Len(c.t, holders, 2)
		c.nodes[holders[0]].fileSystem.SetFaults(vfs.Faults{Hang: true})
		c.runCamera(builder, time.Minute+time.Second)
		builder.Close()
		c.setDown(true, holders[0])
		writer.Close()

		expected := activity.Result{Decided: []clock.Interval{c.makeInterval(0, 2*time.Minute)}}
		c.setDown(false, holders[0])
		start := time.Now()
		require.Equal(c.t, expected, c.search("camera"), "with a hung disk")
		require.Less(c.t, time.Since(start), time.Second)
		c.nodes[holders[0]].fileSystem.SetFaults(vfs.Faults{})
		for name := range c.nodes {
			c.setDown(true, name)
			require.Equal(c.t, expected, c.search("camera"), "without %s", name)
			require.True(c.t, c.hasThumbnail("camera", 30*time.Second) && c.hasThumbnail("camera", 90*time.Second))
			c.setDown(false, name)
		}
		c.setDown(true, holders...)
		result := c.search("camera")
		require.Equal(c.t, holders, result.UnreachableNodes)
		require.False(c.t, slices.ContainsFunc(result.Decided, c.makeInterval(0, 45*time.Second).Overlaps))
	})
}

func TestWriterStoresNothingBeforeVersion3AndCatchesUpAfterAnOutage(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.Update(func(state *eventlogtest.State) { state.Settings.ClusterVersion = cluster.FormatVersion2 })
		writer := activity.StartWriter(c.captureEnv, c)
		defer writer.Close()
		builder := writer.OpenBuilder("camera")
		c.runCamera(builder, time.Minute)
		require.Empty(c.t, c.listHolders())
		c.setDown(true, "record-0", "record-1", "record-2")
		c.Update(func(state *eventlogtest.State) { state.Settings.ClusterVersion = cluster.FormatVersion3 })
		c.runCamera(builder, time.Minute+time.Second)
		c.setDown(false, "record-0", "record-1", "record-2")
		time.Sleep(2 * activity.FlushInterval)
		require.Empty(c.t, clock.SubtractIntervals(c.makeInterval(time.Minute, 2*time.Minute), c.search("camera").Decided))
		require.Len(c.t, c.listHolders(), 2)
	})
}

func TestIndexExpiresWithItsCamerasVideoUnlessItIsHeld(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		old, held, recent := c.makeInterval(-50*time.Hour, -50*time.Hour+10*time.Minute), c.makeInterval(-50*time.Hour, -50*time.Hour+time.Minute),
			c.makeInterval(-20*time.Minute, -10*time.Minute)
		cameras := []cluster.Camera{
			{ID: "plain"}, {ID: "held", Holds: []cluster.Hold{{Interval: held}}},
			{ID: "long", Spec: cluster.CameraSpec{Retention: 90 * 24 * time.Hour}}, {ID: "short", Spec: cluster.CameraSpec{Retention: 15 * time.Minute}},
		}
		for _, camera := range cameras {
			c.storeInterval(camera.ID, old)
			c.storeInterval(camera.ID, recent)
		}
		c.isControlDown.Store(true)
		c.Update(func(state *eventlogtest.State) {
			state.Cameras, state.Settings.ExpiryTime = cameras, c.start.Add(-48*time.Hour)
			state.Settings.OwnExpiries = [cluster.MaxOwnRetentionCount]cluster.OwnExpiry{
				{Retention: 90 * 24 * time.Hour, Time: 1}, {Retention: 15 * time.Minute, Time: c.start.Add(-15 * time.Minute)},
			}
		})
		time.Sleep(2 * deletionCheckInterval)
		require.Equal(c.t, []clock.Interval{old, recent}, c.search("held").Decided, "the holds are unknown")
		c.isControlDown.Store(false)
		time.Sleep(2 * deletionCheckInterval)
		for camera, expected := range map[string][]clock.Interval{
			"plain": {recent}, "held": {held, recent}, "long": {old, recent}, "short": {c.makeInterval(-15*time.Minute, -10*time.Minute)},
		} {
			require.Equal(c.t, expected, c.search(camera).Decided, camera)
			for _, offset := range []time.Duration{-50*time.Hour + 30*time.Second, -50*time.Hour + 5*time.Minute, -18 * time.Minute} {
				require.Equal(c.t, slices.ContainsFunc(expected, c.makeInterval(offset, offset+1).Overlaps), c.hasThumbnail(camera, offset), camera)
			}
		}
		c.Update(func(state *eventlogtest.State) {
			state.Cameras = []cluster.Camera{{ID: "held"}}
			state.Settings.OwnExpiries[1].Time = c.start
		})
		time.Sleep(2 * deletionCheckInterval)
		require.Equal(c.t, []clock.Interval{recent}, c.search("held").Decided, "after the release")
	})
}

func TestFullIndexEvictsTheOldestUnheldThumbnailsFirst(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.setDown(true, "record-2")
		c.Update(func(state *eventlogtest.State) {
			state.Cameras = []cluster.Camera{{ID: "camera", Holds: []cluster.Hold{{Interval: c.makeInterval(-6*time.Hour, -6*time.Hour+time.Minute)}}}}
		})
		const hourBytes = 120 * thumbnailSize // of which ten minutes are indexed
		c.limitBytes.Store(4 * hourBytes)
		for start := -6 * time.Hour; start < 0; start += time.Hour {
			for offset := start; offset < start+10*time.Minute; offset += time.Minute {
				c.storeInterval("camera", c.makeInterval(offset, offset+time.Minute))
				time.Sleep(activity.FlushInterval)
			}
		}
		require.Len(c.t, c.search("camera").Decided, 6)
		for offset, expected := range map[time.Duration]bool{
			-6*time.Hour + 30*time.Second: true, -6*time.Hour + 5*time.Minute: false, -5*time.Hour + time.Minute: false, -time.Hour + time.Minute: true,
		} {
			require.Equal(c.t, expected, c.hasThumbnail("camera", offset), offset)
		}
		for _, next := range c.nodes["record-0"].getDisks() {
			require.LessOrEqual(c.t, next.getExcessBytes(1), int64(0))
		}
	})
}

func TestDecommissionedNodeLeavesTwoCopies(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		stored := c.makeInterval(-time.Hour, -50*time.Minute)
		c.storeInterval("camera", stored)
		holders := c.listHolders()
		c.setDown(true, holders[1])
		c.UpdateNode(holders[0], func(node *cluster.Node) { node.State = cluster.NodeDecommissioning })
		time.Sleep(time.Minute)
		require.False(c.t, c.nodes[holders[0]].IsEvacuated())
		c.setDown(false, holders[1])
		time.Sleep(2 * evacuationCheckInterval)
		require.True(c.t, c.nodes[holders[0]].IsEvacuated())
		c.UpdateNode(holders[0], func(node *cluster.Node) { node.State = cluster.NodeRemoved })
		c.setDown(true, holders[1])
		require.Equal(c.t, activity.Result{Decided: []clock.Interval{stored}}, c.search("camera"))
		require.True(c.t, c.hasThumbnail("camera", -55*time.Minute))
	})
}

func TestRestartedNodeCountsItsFiles(t *testing.T) {
	fileSystem := vfs.NewMemory()
	chunk := activity.Chunk{Key: activity.MakeKey("cell.camera-1", activity.KindThumbnail, clock.Time(1.8e18)), Data: make([]byte, 100)}
	for range 2 {
		restarted := newDisk(fileSystem, "/disk/activity")
		restarted.limitBytes.Store(150)
		require.NoError(t, restarted.changeFiles(t.Context(), func() error { return restarted.appendChunk(chunk) }))
	}
	restarted := newDisk(fileSystem, "/disk/activity")
	restarted.limitBytes.Store(150)
	require.ErrorContains(t, restarted.changeFiles(t.Context(), func() error { return restarted.appendChunk(chunk) }), "limit of 150 bytes")
	require.Equal(t, map[activity.Key]fileState{chunk.Key: {size: 200}}, restarted.listFiles())
}
