package repair

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/coded"
	"github.com/faircam/faircam/internal/role/record/volume"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
	"github.com/faircam/faircam/internal/videolog/protocol"
	"github.com/faircam/faircam/internal/videolog/transport"
)

const waitTimeout = 30 * time.Second

// testCluster runs real stores and repairers on a virtual clock, and is their control plane.
type testCluster struct {
	t             *testing.T
	origin        clock.Time // start of sequence 1, an hour ago
	network       *nodetest.MemoryNetwork
	members       map[string]*testMember
	announced     protocol.Watermark
	reservedBytes int64
	revision      atomic.Int64
	// cipher, if set, replaces that of the network, to read the disks of another cluster.
	cipher *segment.Cipher

	mutex    sync.Mutex
	nodes    map[string]cluster.Node
	cameras  map[string]cluster.Camera
	settings cluster.Settings
}

type testMember struct {
	env      *node.Env
	memory   *vfs.Memory
	faulty   *vfs.Faulty
	store    *volume.Store
	repairer *Repairer
	stop     func()
	// isRepairing is set by startRepair. A repairer that was not started reports an unknown backlog.
	isRepairing bool
	replica     *protocol.Replica
	// hook runs before each I/O operation.
	hook *atomic.Pointer[func(string, vfs.Operation)]
}

func runCluster(t *testing.T, names []string, test func(*testing.T, *testCluster)) {
	clocktest.Run(t, func(t *testing.T) {
		c := &testCluster{
			t: t, origin: clock.New().Now().Add(-time.Hour), network: nodetest.NewMemoryNetwork(t),
			members: map[string]*testMember{}, nodes: map[string]cluster.Node{}, cameras: map[string]cluster.Camera{},
		}
		for _, name := range names {
			c.openMember(name, vfs.NewMemory())
		}
		test(t, c)
	})
}

func (c *testCluster) openMember(name string, memory *vfs.Memory) {
	env, faulty := c.network.NewEnv(c.t, name, cluster.RoleRecord), vfs.NewFaulty(memory)
	env.Cipher = cmp.Or(c.cipher, env.Cipher)
	env.Client.LocalServers = &rpc.LocalServers{} // A node reaches itself through memory.
	env.Client.LocalServers.Add(env.Config.Advertise, env.Server)
	hook := &atomic.Pointer[func(string, vfs.Operation)]{}
	faulty.Hook = func(path string, operation vfs.Operation) error {
		if run := hook.Load(); run != nil {
			(*run)(path, operation)
		}
		return nil
	}
	store, err := volume.Open(volume.Options{
		Directories: []string{"/disk"}, QuotaBytes: 8 << 20, FS: faulty, CommitInterval: time.Millisecond,
		DiskFailureTimeout: 100 * time.Millisecond,
	})
	require.NoError(c.t, err)
	decoder := coded.NewDecoder(coded.NewIndex(store), name, env.Client, c)
	_, err = decoder.Refresh(c.t.Context())
	require.NoError(c.t, err)
	replica := protocol.NewReplica(protocol.ReplicaConfig{Store: store, Coded: decoder, Incarnation: 1, GetUptime: func() time.Duration { return 0 }})
	transport.Serve(env.Server, func(ctx context.Context, _ rpc.Peer, request protocol.Request, reply func(protocol.Response)) {
		replica.Handle(ctx, request, reply)
	})
	member := &testMember{env, memory, faulty, store, New(env.Server, Config{
		Stripes: decoder, Name: name, Control: c, Store: store, Client: env.Client, Cipher: env.Cipher, GetTime: env.Clock.Now,
		Logger:                env.Logger,
		DownTimeout:           time.Second,
		GetAnnouncedWatermark: func(string, uint32) protocol.Watermark { return c.announced },
	}), func() {
		decoder.Close()
		env.Close()
		_ = store.Close()
	}, false, replica, hook}
	c.t.Cleanup(func() { member.stop(); member.repairer.inventoryClient.Close() })
	c.updateNode(name, func(n *cluster.Node) {
		c.members[name] = member
		*n = cluster.Node{Name: name, Machine: name, Address: env.Config.Advertise, State: cluster.NodeActive}
	})
}

func (c *testCluster) startRepair(names ...string) {
	for _, name := range names {
		member, closeMember := c.members[name], c.members[name].stop
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() { member.repairer.Run(ctx) })
		member.isRepairing = true
		member.stop = func() { cancel(); running.Wait(); closeMember() }
	}
}

func (c *testCluster) killMember(name string) {
	c.members[name].stop()
	c.updateNode(name, func(n *cluster.Node) {
		delete(c.members, name)
		n.DownSince = clock.New().Now()
	})
}

func (c *testCluster) updateNode(name string, update func(*cluster.Node)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	updated := c.nodes[name]
	update(&updated)
	if updated.State != c.nodes[name].State {
		updated.StateRevision = c.revision.Add(1)
	}
	c.nodes[name] = updated
	for _, member := range c.members {
		member.repairer.RequestRound()
	}
}

// putCamera defines a camera with epoch 1, which is open when lastSequence is zero.
func (c *testCluster) putCamera(id string, lastSequence uint64, nodeset []string, holds ...cluster.Hold) {
	epoch := cluster.Epoch{Number: 1, Nodeset: nodeset}
	if lastSequence > 0 {
		epoch.Seal = &cluster.Seal{LastSequence: lastSequence, End: c.getInterval(1, lastSequence).End}
	}
	c.cameras[id] = cluster.Camera{ID: id, Epochs: []cluster.Epoch{epoch}, Holds: holds}
}

func (c *testCluster) getInterval(first, last uint64) clock.Interval {
	return clock.Interval{
		Start: c.origin.Add(time.Duration(first-1) * time.Second), End: c.origin.Add(time.Duration(last) * time.Second),
	}
}

func (c *testCluster) makeSegment(cipher *segment.Cipher, camera string, sequence uint64) segment.Segment {
	body, interval := bufferpool.Copy(fmt.Appendf(nil, "%100d", sequence)), c.getInterval(sequence, sequence)
	item := segment.Segment{Body: body, Header: segment.Header{
		Camera: camera, Epoch: 1, Sequence: sequence, Start: interval.Start, End: interval.End, FirstKeyframe: interval.Start,
		Watermark: sequence - 1, Size: uint32(len(body.Bytes)), CRC32C: segment.ComputeChecksum(body.Bytes),
	}}
	if sequence%5 != 1 {
		item.FirstKeyframe = 0
	}
	cipher.Encrypt(&item)
	return item
}

// storeRange writes at most 256 segments to each named member.
func (c *testCluster) storeRange(camera string, first, last uint64, names ...string) {
	var pending sync.WaitGroup
	for _, name := range names {
		for sequence := first; sequence <= last; sequence++ {
			pending.Add(1)
			c.members[name].store.Append(c.makeSegment(c.members[name].env.Cipher, camera, sequence), func(err error) {
				assert.NoError(c.t, err)
				pending.Done()
			})
		}
	}
	pending.Wait()
}

// countCopies returns, by sequence, the number of copies on running members that read back and decrypt.
func (c *testCluster) countCopies(camera string) map[uint64]int {
	counts := map[uint64]int{}
	for _, member := range c.members {
		headers, _ := member.store.ListHeaders(context.Background(), camera, 1, 0, clock.Interval{End: clock.MaxTime},
			math.MaxInt)
		for _, header := range headers {
			item, err := member.store.Read(context.Background(), camera, 1, header.Sequence)
			if err == nil && member.env.Cipher.Decrypt(&item) == nil {
				counts[header.Sequence]++
			}
		}
	}
	return counts
}

// copyRange states that the sequences first to last have copyCount copies.
type copyRange struct {
	first, last uint64
	copyCount   int
}

// waitForCopies waits until the camera has exactly the expected copies and no member has a backlog.
func (c *testCluster) waitForCopies(camera string, ranges ...copyRange) {
	c.t.Helper()
	expected := map[uint64]int{}
	for _, current := range ranges {
		for sequence := current.first; sequence <= current.last; sequence++ {
			expected[sequence] = current.copyCount
		}
	}
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		assert.Equal(t, expected, c.countCopies(camera))
		for name, member := range c.members {
			if member.isRepairing {
				assert.Zero(t, member.repairer.GetReport().PendingBytes, name)
			}
		}
	}, waitTimeout, 100*time.Millisecond)
}

func (c *testCluster) ListCameras() []cluster.Camera {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.cameras))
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
	member, found := c.nodes[name]
	return member, found
}

func (c *testCluster) ListNodes(cluster.Role) []cluster.Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.nodes))
}

func (c *testCluster) GetSettings() cluster.Settings {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.settings
}

func (c *testCluster) GetRevision() int64 { return c.revision.Load() }

func (c *testCluster) SyncView(context.Context) error { return nil }

func (c *testCluster) FetchRepairTargets(context.Context) (targets []cluster.RepairTarget, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name, member := range c.members {
		if node, disk := c.nodes[name], member.store.GetStatus()[0]; node.IsAvailable() {
			targets = append(targets, cluster.RepairTarget{
				Name: name, Machine: node.Machine, Domain: node.GetFailureDomain(), Address: node.Address,
				AvailableBytes: disk.AvailableBytes, CapacityBytes: disk.CapacityBytes, ReservedBytes: c.reservedBytes,
			})
		}
	}
	return targets, nil
}

func (c *testCluster) ExtendNodeset(_ context.Context, id string, _ uint32, member string) (cluster.Epoch, error) {
	return c.replaceNodeset(id, func(nodeset []string) []string {
		if slices.Contains(nodeset, member) {
			return nodeset
		}
		return append(nodeset, member)
	})
}

func (c *testCluster) ShrinkNodeset(_ context.Context, id string, _ uint32, member string) (cluster.Epoch, error) {
	return c.replaceNodeset(id, func(nodeset []string) []string {
		return slices.DeleteFunc(nodeset, func(name string) bool { return name == member })
	})
}

func (c *testCluster) replaceNodeset(id string, compute func([]string) []string) (cluster.Epoch, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	camera := c.cameras[id]
	epoch := camera.Epochs[0]
	assert.NotNil(c.t, epoch.Seal, "the nodeset of an open epoch is fixed")
	epoch.Nodeset = compute(slices.Clone(epoch.Nodeset))
	camera.Epochs = []cluster.Epoch{epoch}
	c.cameras[id] = camera
	return epoch, nil
}

func omitTimes(report cluster.RepairReport) cluster.RepairReport {
	report.RoundStartedAt, report.LossAnnouncedAt = 0, 0
	return report
}
