package videolog_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
	"github.com/faircam/faircam/internal/testutil/videologtest"
	"github.com/faircam/faircam/internal/videolog"
)

const cameraID = "platform-1"

var allTime = clock.Interval{End: clock.MaxTime}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testCluster has real nodes and connections, in-memory stores, and implements videolog.Control.
type testCluster struct {
	t       testing.TB
	records []*recordNode
	reader  *videolog.Reader
	newEnv  func(testing.TB, string, cluster.Role) *node.Env

	mutex   sync.Mutex
	cameras map[string]cluster.Camera
	nodes   map[string]cluster.Node
}

type recordNode struct {
	videologtest.Store
	env *node.Env
	// beforeRead, if set before the first read, runs before each one.
	beforeRead func(sequence uint64)
	// listError, if set, fails every listing.
	listError error
	listCount atomic.Int64
}

func (n *recordNode) ListRuns(ctx context.Context, camera string, epoch uint32, interval clock.Interval,
	limit int) ([]segment.Run, error) {
	if n.listCount.Add(1); n.listError != nil {
		return nil, n.listError
	}
	return n.Store.ListRuns(ctx, camera, epoch, interval, limit)
}

func (n *recordNode) Read(ctx context.Context, camera string, epoch uint32, sequence uint64) (segment.Segment, error) {
	if n.beforeRead != nil {
		n.beforeRead(sequence)
	}
	return n.Store.Read(ctx, camera, epoch, sequence)
}

func (n *recordNode) Append(s segment.Segment, done func(error)) {
	n.Insert(s)
	done(nil)
}

// captureNode is a sender with its connection to control.
type captureNode struct {
	*testCluster
	*videolog.Sender
	env    *node.Env
	format cluster.EpochFormat
}

// runCluster runs test on a virtual clock, so that no timeout depends on the speed of the host.
func runCluster(t *testing.T, recordCount int, test func(*testing.T, *testCluster)) {
	clocktest.Run(t, func(t *testing.T) { test(t, startClusterWith(t, recordCount, nodetest.NewMemoryNetwork(t).NewEnv)) })
}

// startCluster starts nodes that use TCP and the real clock.
func startCluster(t testing.TB, recordCount int) *testCluster {
	return startClusterWith(t, recordCount, func(t testing.TB, name string, role cluster.Role) *node.Env {
		return nodetest.NewEnv(t, name, role)
	})
}

func startClusterWith(t testing.TB, recordCount int,
	newEnv func(testing.TB, string, cluster.Role) *node.Env) *testCluster {
	c := &testCluster{
		t: t, newEnv: newEnv, cameras: map[string]cluster.Camera{cameraID: {ID: cameraID}}, nodes: map[string]cluster.Node{},
	}
	for range recordCount {
		record := &recordNode{env: c.addNode(cluster.RoleRecord)}
		replica := videolog.NewReplica(record.env.GetVideoEnvironment(), &captureNode{testCluster: c}, record, nil)
		go replica.Run(t.Context())
		<-replica.Ready()
		c.records = append(c.records, record)
	}
	c.reader = c.startReader(cluster.RoleGateway)
	return c
}

func (c *testCluster) addNode(role cluster.Role) *node.Env {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	name := fmt.Sprint(role, "-", len(c.nodes))
	env := c.newEnv(c.t, name, role)
	c.nodes[name] = cluster.Node{Name: name, Role: role, Machine: "machine-" + name, Address: env.Config.Advertise}
	return env
}

func (c *testCluster) startReader(role cluster.Role) *videolog.Reader {
	reader := videolog.NewReader(c.addNode(role).GetVideoEnvironment(), &captureNode{testCluster: c})
	c.t.Cleanup(reader.Close)
	return reader
}

func (c *testCluster) startCapture(config videolog.SenderConfig) *captureNode {
	capture := &captureNode{testCluster: c, env: c.addNode(cluster.RoleCapture), format: cluster.FormatEncrypted}
	if config.StorePlaintext {
		capture.format = cluster.FormatPlaintext
	}
	capture.Sender = videolog.NewSender(capture.env.GetVideoEnvironment(), capture, config)
	c.t.Cleanup(capture.Close)
	return capture
}

func (n *captureNode) crash() {
	n.env.Close()
	n.Close()
}

// recordSeconds takes over the test camera and writes the one-second segments with the given starts.
func (n *captureNode) recordSeconds(seconds ...int) *videolog.Writer {
	writer, err := n.TakeOver(n.t.Context(), cameraID, videolog.TakeoverOptions{})
	require.NoError(n.t, err)
	// Until every link is connected, a writer may use other nodes than the first two.
	require.Eventually(n.t, func() bool {
		status := n.GetStatus()
		return status.ReachableCount+len(status.UnreachableNodes) == len(n.records)
	}, 20*time.Second, time.Millisecond)
	appendSeconds(n.t, writer, seconds...)
	return writer
}

func appendSeconds(t testing.TB, writer *videolog.Writer, seconds ...int) {
	for _, second := range seconds {
		require.NoError(t, writer.Append(t.Context(), buildSecond(cameraID, second, 40_000)))
	}
	require.NoError(t, writer.Flush(t.Context()))
}

func toTime(second int) clock.Time { return clock.Time(time.Duration(1000+second) * time.Second) }

func toInterval(start, end int) clock.Interval {
	return clock.Interval{Start: toTime(start), End: toTime(end)}
}

func buildSecond(camera string, second, size int) segment.Segment {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(second)}).Read(payload)
	return videologtest.BuildSegment(camera, toInterval(second, second+1), payload)
}

// requireSeconds checks that the log holds exactly the given segments, byte for byte.
func (c *testCluster) requireSeconds(seconds ...int) {
	c.t.Helper()
	list, err := c.reader.ListSegments(c.t.Context(), cameraID, allTime, 0)
	require.NoError(c.t, err)
	require.Empty(c.t, list.Missing)
	require.Len(c.t, list.Segments, len(seconds))
	for index, info := range list.Segments {
		stored, err := c.reader.ReadListedSegment(c.t.Context(), info)
		require.NoError(c.t, err)
		require.Equal(c.t, buildSecond(cameraID, seconds[index], 40_000).Body.Bytes, stored.Body.Bytes)
	}
}

func (c *testCluster) GetCamera(id string) (cluster.Camera, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	camera, found := c.cameras[id]
	return camera, found
}

func (c *testCluster) GetNode(name string) (cluster.Node, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	registration, found := c.nodes[name]
	return registration, found
}

func (c *testCluster) ListCameras() []cluster.Camera {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.cameras))
}

func (c *testCluster) ListNodes(role cluster.Role) []cluster.Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(c.nodes)), func(n cluster.Node) bool { return n.Role != role })
}

func (c *testCluster) SyncView(context.Context) error { return nil }

func (c *testCluster) FetchCamera(_ context.Context, id string) (cluster.Camera, error) {
	if camera, found := c.GetCamera(id); found {
		return camera, nil
	}
	return cluster.Camera{}, controlclient.ErrNotFound
}

func (c *testCluster) FetchCameras(_ context.Context, ids []string) ([]cluster.Camera, error) {
	return slices.DeleteFunc(c.ListCameras(), func(camera cluster.Camera) bool {
		return !slices.Contains(ids, camera.ID)
	}), nil
}

func (c *testCluster) CommitSeal(_ context.Context, id string, epoch uint32, seal cluster.Seal) (stored cluster.Seal,
	_ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cameras[id], stored = videologtest.CommitSeal(c.cameras[id], epoch, seal)
	return stored, nil
}

func (n *captureNode) OpenEpoch(_ context.Context, id string) (cluster.Camera, cluster.Epoch, error) {
	return n.appendEpoch(id, cluster.Epoch{})
}

func (n *captureNode) OpenImportEpoch(_ context.Context, id string) (cluster.Camera, cluster.Epoch, error) {
	return n.appendEpoch(id, cluster.Epoch{Import: true})
}

func (n *captureNode) appendEpoch(id string, epoch cluster.Epoch) (cluster.Camera, cluster.Epoch, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	camera, found := n.cameras[id]
	if !found {
		return camera, epoch, controlclient.ErrNotOwner
	}
	epoch.Owner, epoch.Format = n.env.Config.Name, n.format
	for _, record := range n.records {
		epoch.Nodeset = append(epoch.Nodeset, record.env.Config.Name)
	}
	n.cameras[id], epoch = videologtest.AppendEpoch(camera, epoch)
	return n.cameras[id], epoch, nil
}
