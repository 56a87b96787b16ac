package capture

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/nodetest"
	"github.com/faircam/faircam/internal/testutil/videologtest"
	"github.com/faircam/faircam/internal/videolog"
)

const testCameraID = "camera"

var testNodeset = []string{"record-0", "record-1", "record-2"}

// latencies are the current delays of a testCluster.
type latencies struct{ sync, read, control, view, connect time.Duration }

// testCluster runs the product's pipelines, senders and replicas for one camera inside a synctest
// bubble. It models control, the disks and the camera.
type testCluster struct {
	t       *testing.T
	network *nodetest.MemoryNetwork
	clock   *clock.Clock
	origin  clock.Time // of frame 0
	model   cameraModel
	seed    uint64
	// initialSkew, unless zero, makes the nodes that start next unsynchronized, with a clock that is ahead by it.
	initialSkew  time.Duration
	sessionCount atomic.Int32
	// arePeersLate makes the median capture node lack all its cameras, as in an outage of the camera network.
	arePeersLate    atomic.Bool
	lastSession     atomic.Uint32
	downNodes       sync.Map // by name, to its DownSince
	leavingNodes    sync.Map // names of decommissioning nodes
	reader          *videolog.Reader
	latencies       atomic.Pointer[latencies]
	replicaControls []*testControl
	stores          []*testStore
	// segmentEvents has the header of each published segment event, by ID.
	segmentEvents sync.Map

	mutex     sync.Mutex
	camera    cluster.Camera
	nodeset   []string // of new epochs
	domains   []byte   // of nodeset, or nil
	gapEvents []cluster.Event
	maxLag    time.Duration // of any announced segment
}

func startTestCluster(t *testing.T, priority cluster.Priority, model cameraModel) *testCluster {
	c := &testCluster{
		t: t, network: nodetest.NewMemoryNetwork(t), clock: clock.New(), model: model, nodeset: testNodeset,
		camera: cluster.Camera{
			ID: testCameraID, Spec: cluster.CameraSpec{BitrateMbps: 0.2, Priority: priority}, DeclaredRevision: 1,
		},
	}
	c.origin = c.clock.Now()
	c.latencies.Store(&latencies{})
	for _, name := range testNodeset {
		c.startReplica(name)
	}
	c.reader = videolog.NewReader(c.network.NewEnv(t, "gateway", cluster.RoleGateway).GetVideoEnvironment(),
		&testControl{testCluster: c})
	t.Cleanup(c.reader.Close)
	return c
}

func (c *testCluster) startReplica(name string) {
	control := &testControl{testCluster: c}
	c.replicaControls = append(c.replicaControls, control)
	store := &testStore{cluster: c}
	c.stores = append(c.stores, store)
	replica := videolog.NewReplica(c.network.NewEnv(c.t, name, cluster.RoleRecord).GetVideoEnvironment(), control, store, nil)
	go replica.Run(c.t.Context())
	<-replica.Ready()
}

func (c *testCluster) logStep(format string, arguments ...any) {
	c.t.Log(c.clock.Now().Sub(c.origin), fmt.Sprintf(format, arguments...))
}

func (c *testCluster) updateCamera(update func(*cluster.Camera)) cluster.Camera {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.camera)
	c.camera.Revision++
	return c.camera
}

func (c *testCluster) getCamera() cluster.Camera {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.camera
}

func (c *testCluster) assignCamera(owner, standby string) {
	c.logStep("owner %q, standby %q", owner, standby)
	c.updateCamera(func(camera *cluster.Camera) { camera.Owner, camera.Standby = owner, standby })
}

// moveCamera makes owner the owner, as the planner does. move needs only its reason and its optional fields.
func (c *testCluster) moveCamera(owner, standby string, move cluster.Move) {
	c.logStep("owner %q, standby %q after %s", owner, standby, move.Reason)
	c.updateCamera(func(camera *cluster.Camera) {
		if camera.Owner != owner {
			move.From, move.Time = camera.Owner, c.clock.Now()
			camera.LastMove = move
		}
		camera.Owner, camera.Standby, camera.Candidate = owner, standby, ""
	})
}

func (c *testCluster) setCandidate(name string) {
	c.logStep("candidate %q", name)
	c.updateCamera(func(camera *cluster.Camera) { camera.Candidate = name })
}

func (c *testCluster) listCaptureNames() (names []string) {
	for index := range 32 {
		names = append(names, fmt.Sprint("capture-", index))
	}
	return names
}

func (c *testCluster) setLatencies(next latencies) {
	c.logStep("sync %s, read %s, control %s, view %s, connect %s", next.sync, next.read, next.control, next.view,
		next.connect)
	c.latencies.Store(&next)
}

func (c *testCluster) HasSubscriber(cluster.EventType) bool { return true }

func (c *testCluster) HasUnstoredEvents() bool { return false }

func (c *testCluster) Publish(event cluster.Event) {
	if event.Type == cluster.EventSegment {
		c.segmentEvents.Store(event.ID, event.Segment.Header)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.maxLag = max(c.maxLag, event.Segment.AcknowledgedAt.Sub(event.Time))
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.gapEvents = append(c.gapEvents, event)
}

type testStore struct {
	videologtest.Store
	cluster *testCluster
}

func (s *testStore) Append(stored segment.Segment, done func(error)) {
	time.AfterFunc(s.cluster.latencies.Load().sync, func() {
		s.Insert(stored)
		done(nil)
	})
}

func (s *testStore) Read(ctx context.Context, camera string, epoch uint32, sequence uint64) (segment.Segment, error) {
	concurrency.Sleep(ctx, s.cluster.latencies.Load().read)
	return s.Store.Read(ctx, camera, epoch, sequence)
}

// testControl is one node's client of the modeled control plane.
type testControl struct {
	controlClient // the methods that the tests do not reach
	*testCluster
	name          string
	view          atomic.Pointer[cluster.Camera] // nil for a view without delay
	isPartitioned atomic.Bool
}

func (c *testControl) waitForNetwork(ctx context.Context) {
	concurrency.Sleep(ctx, c.latencies.Load().control)
}

var errPartitioned = errors.New("control is unreachable")

// checkConnection fails after a delay while the node is partitioned.
func (c *testControl) checkConnection(ctx context.Context) error {
	if !c.isPartitioned.Load() {
		return nil
	}
	concurrency.Sleep(ctx, time.Second)
	return errPartitioned
}

func (c *testControl) GetCamera(string) (cluster.Camera, bool) {
	camera := c.view.Load()
	if camera == nil {
		return c.getCamera(), true
	}
	hasOpenEpoch := slices.ContainsFunc(camera.Epochs, func(epoch cluster.Epoch) bool {
		return epoch.Owner == c.name && !epoch.IsFinal()
	})
	if c.name != "" && !isAssignedTo(camera, c.name) && !hasOpenEpoch {
		return cluster.Camera{}, false
	}
	return *camera, true
}

func (c *testControl) ListCameras() []cluster.Camera {
	camera, _ := c.GetCamera(testCameraID)
	return []cluster.Camera{camera}
}

func (c *testControl) GetNode(name string) (cluster.Node, bool) {
	peer := cluster.Node{Name: name, Machine: name, Address: name}
	if downSince, isDown := c.downNodes.Load(name); isDown && name != c.name {
		peer.DownSince = downSince.(clock.Time)
	}
	if _, isLeaving := c.leavingNodes.Load(name); isLeaving {
		peer.State = cluster.NodeDecommissioning
	}
	return peer, true
}

func (c *testControl) ListNodes(cluster.Role) []cluster.Node { return nil }

func (c *testControl) SyncView(context.Context) error { return nil }

func (c *testControl) FetchCamera(ctx context.Context, _ string) (cluster.Camera, error) {
	if err := c.checkConnection(ctx); err != nil {
		return cluster.Camera{}, err
	}
	defer c.waitForNetwork(ctx)
	return c.getCamera(), nil
}

func (c *testControl) FetchCameras(context.Context, []string) ([]cluster.Camera, error) {
	return []cluster.Camera{c.getCamera()}, nil
}

func (c *testControl) OpenEpoch(ctx context.Context, _ string) (cluster.Camera, cluster.Epoch, error) {
	return c.appendEpoch(ctx, cluster.Epoch{})
}

func (c *testControl) OpenImportEpoch(ctx context.Context, _ string) (cluster.Camera, cluster.Epoch, error) {
	return c.appendEpoch(ctx, cluster.Epoch{Import: true})
}

func (c *testControl) appendEpoch(ctx context.Context, epoch cluster.Epoch) (_ cluster.Camera, _ cluster.Epoch,
	err error) {
	if err := c.checkConnection(ctx); err != nil {
		return cluster.Camera{}, cluster.Epoch{}, err
	}
	defer c.waitForNetwork(ctx)
	epoch.Owner, epoch.OpenedAt, epoch.IsPlanned = c.name, c.clock.Now(), !epoch.Import
	updated := c.updateCamera(func(camera *cluster.Camera) {
		if !epoch.Import && camera.Owner != c.name {
			err = controlclient.ErrNotOwner
			return
		}
		if latest, _ := camera.GetLatestEpoch(); !epoch.Import && latest.Owner != c.name && latest.Owner == camera.LastMove.From &&
			latest.Owner != "" && !camera.LastMove.Reason.IsPlanned() {
			epoch.IsPlanned, epoch.MoveReason = false, camera.LastMove.Reason
		}
		epoch.Nodeset, epoch.Domains = c.nodeset, c.domains
		*camera, epoch = videologtest.AppendEpoch(*camera, epoch)
		c.logStep("%s opens epoch %d, import %t", c.name, epoch.Number, epoch.Import)
	})
	return updated, epoch, err
}

func (c *testControl) CommitSeal(ctx context.Context, _ string, number uint32, seal cluster.Seal) (stored cluster.Seal,
	_ error) {
	if err := c.checkConnection(ctx); err != nil {
		return stored, err
	}
	defer c.waitForNetwork(ctx)
	seal.SealedAt = c.clock.Now()
	c.updateCamera(func(camera *cluster.Camera) { *camera, stored = videologtest.CommitSeal(*camera, number, seal) })
	c.logStep("%s seals epoch %d from %s to %s", c.name, number, max(stored.Start.Sub(c.origin), 0),
		max(stored.End.Sub(c.origin), 0))
	return stored, nil
}

func (c *testControl) HasClusterVersion(int) bool { return true }

func (c *testControl) GetDeviceContentions() cluster.DeviceContentions { return nil }

func (c *testControl) GetMedianLateShare() float64 {
	if c.arePeersLate.Load() && !c.isPartitioned.Load() {
		return 1
	}
	return 0
}
