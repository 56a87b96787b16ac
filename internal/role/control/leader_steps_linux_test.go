package control

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/role/control/consensus"
)

const (
	camerasPerMachine = 40
	machinesPerRack   = 20
	// maxStepDuration bounds the time for which one step of the writer may delay a failover.
	maxStepDuration = 100 * time.Millisecond
)

// stepBenchmark drives a leader and a replica on the virtual clock, and keeps the longest CPU time of each step.
type stepBenchmark struct {
	*harness
	replica   *replica
	names     []string
	durations map[string]time.Duration
}

func getCPUTime(clockID int32) time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(clockID, &value) // Both clocks exist on Linux.
	return time.Duration(value.Nano())
}

// TestLeaderStepsBySize is a benchmark. It is a test only because the virtual clock needs a testing.T.
func TestLeaderStepsBySize(t *testing.T) {
	if os.Getenv("FAIRCAM_BENCHMARK_LEADER") == "" {
		t.Skip("set FAIRCAM_BENCHMARK_LEADER=1")
	}
	for _, size := range []struct{ machineCount, epochCount int }{{150, 0}, {600, 0}, {1250, 0}, {600, 50}} {
		t.Run(fmt.Sprintf("%d_machines_%d_old_epochs", size.machineCount, size.epochCount), func(t *testing.T) {
			runHarness(t, 0, 0, 0, func(t *testing.T, h *harness) {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				b := &stepBenchmark{harness: h, replica: newReplica(nil, &rpc.Revocations{}, nil), durations: map[string]time.Duration{}}
				b.runWriterSteps(size.machineCount, size.epochCount)
				for _, name := range b.names {
					report := t.Logf
					if b.durations[name] > maxStepDuration && size.machineCount <= 600 {
						report = t.Errorf
					}
					report("%-40s %8.1f ms", name, b.durations[name].Seconds()*1000)
				}
				b.measureViews()
			})
		})
	}
}

// measureStep times step with the encoding of its transaction, and gives that to the replica.
func (b *stepBenchmark) measureStep(name string, step func()) {
	start := getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
	step()
	entries, err := b.store.takeEntries()
	duration := getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - start
	require.NoError(b.t, err)
	if _, exists := b.durations[name]; !exists && name != "" {
		b.names = append(b.names, name)
	}
	b.durations[name] = max(b.durations[name], duration)
	if len(entries) > 0 {
		require.NoError(b.t, b.replica.applyChanges(consensus.Changes{Entries: entries}))
	}
}

// runPhase advances the time like the leader's loop, and names its steps after phase.
func (b *stepBenchmark) runPhase(phase string, duration time.Duration) {
	for tick := range duration / tickInterval {
		time.Sleep(tickInterval)
		for _, heartbeat := range b.running {
			heartbeat.Time = clock.FromStd(time.Now())
			b.monitor.recordHeartbeat(heartbeat)
		}
		b.monitor.checkNodes()
		if len(b.monitor.changed) > 0 {
			<-b.monitor.changed
			b.measureStep(phase+": nodes", b.members.reconcileNodes)
		}
		b.measureStep(phase+": planner", b.owners.runPlanner)
		if tick%(maintenanceInterval/tickInterval) == 0 {
			for _, step := range b.listMaintenanceSteps() {
				b.measureStep(phase+": "+getMethodName(step), step)
			}
			b.openEpochs()
		}
	}
}

func (b *stepBenchmark) startMachine(index int) {
	for _, role := range []cluster.Role{cluster.RoleCapture, cluster.RoleRecord, cluster.RoleDetect} {
		heartbeat := b.startNode(fmt.Sprint(role, "-", index), role)
		node := heartbeat.Registration
		node.Machine, node.Domain = fmt.Sprint("machine-", index), fmt.Sprint("rack-", index/machinesPerRack)
		node.Capacity = cluster.Capacity{Cores: 8, NetworkBytesPerSecond: 1.25e9, DiskBytes: 1e14, FramesPerSecond: 300}
		if role == cluster.RoleRecord {
			heartbeat.Report.Record = &cluster.RecordReport{AvailableBytes: 9e13}
			for bucket := range expiryStepCount {
				end := b.clock.Now().Add(time.Duration(bucket-expiryStepCount) * time.Hour)
				heartbeat.Report.Record.Usage = append(heartbeat.Report.Record.Usage, cluster.UsageBucket{End: end, Bytes: 1e10})
			}
		}
	}
}

func (b *stepBenchmark) stopMachines(first, count int) {
	for index := first; index < first+count; index++ {
		for _, role := range []cluster.Role{cluster.RoleCapture, cluster.RoleRecord, cluster.RoleDetect} {
			delete(b.running, fmt.Sprint(role, "-", index))
		}
	}
}

// admitCameras sends requests of the client's size. One camera in 20 is critical, with four times the usual bitrate.
func (b *stepBenchmark) admitCameras(count int) {
	var puts []controlclient.CameraPut
	for index := range count {
		spec := cluster.CameraSpec{Site: fmt.Sprint(index / camerasPerMachine), BitrateMbps: 2 + 3*rand.Float64(), SubURL: "rtsp://camera/sub"}
		if index%20 == 0 {
			spec.BitrateMbps, spec.Priority = 14, cluster.PriorityCritical
		}
		puts = append(puts, controlclient.CameraPut{ID: fmt.Sprint("camera-", index), Spec: spec})
	}
	for chunk := range slices.Chunk(puts, 250) {
		b.measureStep("admission of 250 cameras", func() {
			require.False(b.t, controlclient.HasFailure(b.admission.putCameras(&controlclient.PutCamerasRequest{Puts: chunk})))
		})
	}
}

func (b *stepBenchmark) addHistory(epochCount int) {
	writers, now := b.store.getLayout().ListNodes(cluster.RoleCapture), b.clock.Now()
	for chunk := range slices.Chunk(slices.Collect(maps.Values(b.store.cameras)), maxBatchSize) {
		b.measureStep("", func() {
			for _, stored := range chunk {
				camera := *stored
				for index := range epochCount {
					writer := writers[rand.IntN(len(writers))].Name
					camera.LastEpoch++
					camera.Epochs = append(camera.Epochs, cluster.Epoch{
						Number: camera.LastEpoch, Owner: writer, Nodeset: b.nodesets.chooseNodeset(&camera, writer),
						Seal: &cluster.Seal{LastSequence: 1, End: now.Add(time.Duration(index-epochCount) * time.Hour), SealedAt: now},
					})
				}
				b.store.storeCamera(camera)
			}
		})
	}
}

// openEpochs does what capture nodes do, in batches of 100 cameras. The leader ends a batch by time.
func (b *stepBenchmark) openEpochs() {
	var pending []*cluster.Camera
	for _, camera := range b.store.cameras {
		if latest, _ := camera.GetLatestEpoch(); b.running[camera.Owner] != nil && (latest.Owner != camera.Owner || latest.Outdated) {
			pending = append(pending, camera)
		}
	}
	for chunk := range slices.Chunk(pending, 100) {
		b.measureStep("opening of 100 epochs", func() {
			for _, camera := range chunk {
				request := controlclient.Request{Caller: camera.Owner, CallerRole: cluster.RoleCapture}
				request.OpenEpoch = &controlclient.OpenEpochRequest{Camera: camera.ID, RequestID: rand.Uint64(), Format: cluster.FormatEncrypted}
				require.Nil(b.t, b.executeRequest(&request).Err)
				if previous, exists := camera.GetLatestEpoch(); exists {
					request.OpenEpoch, request.CommitSeal = nil, &controlclient.SealRequest{Camera: camera.ID, Epoch: previous.Number}
					require.Nil(b.t, b.executeRequest(&request).Err)
				}
			}
		})
	}
}

func (b *stepBenchmark) runWriterSteps(machineCount, epochCount int) {
	require.Nil(b.t, b.retention.setRetention(14*24*time.Hour, true))
	for index := range machineCount {
		b.startMachine(index)
	}
	b.runPhase("registration", time.Second)
	b.admitCameras(machineCount * camerasPerMachine)
	b.addHistory(epochCount)
	b.runPhase("steady", 2*scanInterval+time.Second)
	b.measureStep("status", func() { b.reporter.buildStatus() })
	b.measureStep("copy for a large dry run", func() { b.newDryRunner() })
	b.startMachine(machineCount)
	b.runPhase("added machine", 3*scanInterval)
	b.stopMachines(0, 1)
	b.runPhase("failed machine", 6*time.Second)
	b.stopMachines(machinesPerRack, machinesPerRack)
	b.runPhase("failed rack", 6*time.Second)
	time.Sleep(memberDownTimeout)
	b.runPhase("failed rack", scanInterval)
	for index := range machinesPerRack {
		b.changeNodeState(fmt.Sprint(cluster.RoleRecord, "-", machinesPerRack+index), cluster.NodeDecommissioning)
	}
	b.runPhase("decommissioned rack", 3*time.Second)
	b.measureStep("election", func() { b.electLeader(b.replica.takeState()) })
}

// measureViews reports the CPU time of all threads, without the encoding of the messages.
func (b *stepBenchmark) measureViews() {
	ctx, cancel := context.WithCancel(b.t.Context())
	defer cancel()
	var updateCount, nodeCount atomic.Int64
	measure := func(name string, change func()) {
		updateCount.Store(0)
		nodeCount.Store(0)
		runtime.GC()
		start := getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)
		change()
		synctest.Wait()
		b.t.Logf("%-40s %8.1f ms, %d updates, %d nodes", "views: "+name,
			(getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)-start).Seconds()*1000, updateCount.Load(), nodeCount.Load())
	}
	changeNodes := func(change func(*cluster.Node), names ...string) {
		b.measureStep("", func() {
			for _, name := range names {
				node := b.store.nodes[name]
				change(&node)
				b.store.storeNode(node)
			}
		})
	}
	// As after a rolling upgrade, every node has been drained once, and is up.
	changeNodes(func(node *cluster.Node) { node.State, node.DownSince, node.StateRevision = cluster.NodeActive, 0, 1 }, slices.Collect(maps.Keys(b.store.nodes))...)
	requests := map[string]controlclient.WatchRequest{}
	startWatches := func() {
		for name, node := range b.store.nodes {
			w := newWatcher(name, node.Role, requests[name])
			go func() {
				_ = b.replica.serveWatch(ctx, w, func(update controlclient.ViewUpdate) error {
					updateCount.Add(1)
					nodeCount.Add(int64(len(update.Nodes)))
					return nil
				})
			}()
		}
	}
	measure("first snapshots", startWatches)
	for name, watchers := range b.replica.watchers {
		requests[name] = controlclient.WatchRequest{
			Revision: watchers[0].sentRevision, LeaderRevision: watchers[0].sentSettings.LeaderRevision,
			ReferencedNodes: slices.Collect(maps.Keys(watchers[0].referencedNodes)),
		}
	}
	cancel()
	synctest.Wait()
	ctx, cancel = context.WithCancel(b.t.Context())
	defer cancel()
	measure("resumed snapshots", startWatches)
	for _, name := range []string{"detect-1", "record-1", "capture-1"} {
		measure(name+" fails", func() { changeNodes(func(node *cluster.Node) { node.DownSince = 1 }, name) })
	}
}

func getMethodName(method func()) string {
	name := runtime.FuncForPC(reflect.ValueOf(method).Pointer()).Name()
	return strings.TrimSuffix(name[strings.LastIndex(name, ").")+2:], "-fm")
}
