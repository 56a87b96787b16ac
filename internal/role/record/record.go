// Package record is the record role. It wires the volume store, the replica, repair and the event
// store to the control plane, and reports their state.
package record

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	activitystore "github.com/faircam/faircam/internal/activity/store"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/cluster/viewcheck"
	eventstore "github.com/faircam/faircam/internal/eventlog/store"
	"github.com/faircam/faircam/internal/role/record/coded"
	"github.com/faircam/faircam/internal/role/record/repair"
	"github.com/faircam/faircam/internal/role/record/retention"
	"github.com/faircam/faircam/internal/role/record/volume"
	"github.com/faircam/faircam/internal/videolog"
)

// stopTimeout bounds each step of a shutdown that waits for a disk.
const stopTimeout = 5 * time.Second

// Alert snapshots take up to 1% of the quota. They are in the data directory, which may be on a small
// system disk, so they also have a fixed limit.
const maxSnapshotBytes = 4 << 30

// role is a running record node.
type role struct {
	env    *node.Env
	config Config
	// faulty and volatile are nil without fault injection.
	faulty   *vfs.Faulty
	volatile *vfs.Volatile
	store    *volume.Store
	stripes  *coded.Index
	// bytesPerSecond is the disk bandwidth offered to admission.
	bytesPerSecond float64
	unprovenDevice string // see cluster.Capacity
	follower       *retention.Follower
	// Heartbeats start before these exist.
	events   atomic.Pointer[eventstore.Store]
	activity atomic.Pointer[activitystore.Store]
	replica  atomic.Pointer[videolog.Replica]
	repairer atomic.Pointer[repair.Repairer]
}

// Run runs a record node until ctx ends.
func Run(ctx context.Context, env *node.Env, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	r := &role{env: env, config: config}
	if err := r.openStore(); err != nil {
		return err
	}
	defer r.closeWithTimeout("volume store", r.store)
	r.stripes = coded.NewIndex(r.store)
	_, err := r.stripes.Refresh(ctx)
	if err != nil {
		env.Logger.Warn("reading parity rows failed; each repair round tries again", "error", err)
	}
	if r.follower, err = retention.NewFollower(env.Config.Name, r.store, r.stripes); err != nil {
		return err
	}
	controlclient.ListInventoriesMethod.Handle(env.Server, rpc.FromControl, r.listInventories)
	r.bytesPerSecond = r.measureBandwidth(ctx)
	control, err := controlclient.Connect(ctx, env.GetControlEnvironment(),
		controlclient.Options{Capacity: r.getCapacity(false), Report: r.newReporter(ctx)})
	if err != nil {
		return err
	}
	defer control.Close()
	return r.serve(ctx, control)
}

func (r *role) openStore() (err error) {
	var fileSystem vfs.FS = vfs.OS{Buffered: r.config.BufferedIO}
	if r.env.Config.EnableFaultInjection {
		r.volatile = vfs.NewVolatile(fileSystem)
		r.faulty = vfs.NewFaulty(r.volatile)
		fileSystem = r.faulty
	}
	start, directories := time.Now(), r.config.getDirectories(r.env.Config.DataDir)
	r.store, err = volume.Open(volume.Options{
		Directories: directories, QuotaBytes: int64(r.config.DiskQuota),
		CommitInterval: r.config.CommitInterval, ScrubPeriod: r.config.ScrubPeriod, DiskFailureTimeout: r.config.RepairDelay,
		Scheduler: r.env.Config.Scheduler, FS: fileSystem, Now: r.env.Clock.Now, Logger: r.env.Logger,
		OpenDirectory: newDiskOpener(r.env, fileSystem, len(r.config.Disk) > 0).openDirectory,
	})
	if err != nil {
		return fmt.Errorf("--disk %s: %w", strings.Join(directories, ","), err)
	}
	r.env.Logger.Info("opened the volume store", "duration", time.Since(start).String())
	r.registerFaults()
	return r.env.Metrics.Register(collector{r})
}

func (r *role) serve(ctx context.Context, control *controlclient.Client) error {
	eventsDirectory := filepath.Join(r.env.Config.DataDir, "events")
	events := eventstore.Open(r.env.GetEventEnvironment(), eventControl{control, r.follower}, eventstore.Options{
		Directory: eventsDirectory, BeforeSync: r.newSyncHook(eventsDirectory),
		MaxSnapshotBytes: min(summarizeDisks(r.store.GetStatus()).CapacityBytes/100, maxSnapshotBytes),
	})
	defer r.closeWithTimeout("event store", events)
	r.startActivityStore(ctx, eventControl{control, r.follower})
	viewcheck.Serve(r.env.Server, control, nil)
	decoder := coded.NewDecoder(r.stripes, r.env.Config.Name, r.env.Client, control)
	defer decoder.Close()
	replica := videolog.NewReplica(r.env.GetVideoEnvironment(), control, r.store, decoder)
	repairer := repair.New(r.env.Server, repair.Config{
		Name: r.env.Config.Name, Control: control, Store: r.store, Stripes: decoder, Client: r.env.Client, Cipher: r.env.Cipher,
		GetTime: r.env.Clock.Now, Logger: r.env.Logger, DownTimeout: r.config.RepairDelay,
		GetAnnouncedWatermark: replica.GetAnnouncedWatermark,
		BytesPerSecond: cmp.Or(float64(r.config.RepairRate),
			repair.DefaultNetworkShare*r.env.GetBaseCapacity().NetworkBytesPerSecond),
	})
	r.events.Store(events)
	r.replica.Store(replica)
	r.repairer.Store(repairer)

	var tasks sync.WaitGroup
	tasks.Go(func() { replica.Run(ctx) })
	tasks.Go(func() { repairer.Run(ctx) })
	tasks.Go(func() { r.followRetention(ctx, control) })
	bandwidths := make(chan float64)
	if r.config.DiskBandwidth == 0 && !r.config.Witness {
		tasks.Go(func() { r.serveMeasurementRequests(ctx, control, bandwidths) })
	}
	r.followControl(ctx, control, replica.Ready(), bandwidths)

	r.env.SetReady(false)
	drainContext, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	replica.Drain(drainContext)
	tasks.Wait()
	return nil
}

// eventControl makes events and the search index expire under the same settings as video.
type eventControl struct {
	*controlclient.Client
	follower *retention.Follower
}

func (c eventControl) GetSettings() cluster.Settings { return c.follower.GetSettings() }

// closeWithTimeout closes a store, and gives up on a hung disk: everything acknowledged is durable.
func (r *role) closeWithTimeout(name string, store io.Closer) {
	result := make(chan error, 1)
	go func() { result <- store.Close() }()
	select {
	case err := <-result:
		if err != nil {
			r.env.Logger.Warn("closing failed; the next start recovers it", "store", name, "error", err)
		}
	case <-time.After(stopTimeout):
		r.env.Logger.Warn("closing timed out; the next start recovers it", "store", name, "timeout", stopTimeout)
	}
}
