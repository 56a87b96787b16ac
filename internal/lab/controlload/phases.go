package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/loopback"
	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/controlclient/controlenv"
	"github.com/faircam/faircam/internal/cluster/pki"
)

const (
	machinesPerEmulator = 160
	gatewaysPerEmulator = 10
	phaseTimeout        = 3 * time.Minute
	// settleDuration follows each phase. It exceeds the time after which any node is taken for down.
	settleDuration = 5 * time.Second
)

// rig is the cluster under load.
type rig struct {
	options
	controlNodes []*controlNode
	// emulators starts with those of two single machines and of the second rack.
	emulators  []*emulator
	gatewayEnv controlenv.Environment
	gateway    *controlclient.Client
	emulatorProgress
	// failureCount is the number of nodes that were killed, or that the leader has taken for down in earlier phases.
	failureCount int
}

func runPhases(ctx context.Context, parsed options) error {
	if parsed.Machines < 4*machinesPerRack {
		return fmt.Errorf("--machines %d is too few to lose a rack: use at least %d", parsed.Machines, 4*machinesPerRack)
	}
	parsed.Cameras = cmp.Or(parsed.Cameras, 40*parsed.Machines)
	directory, err := os.MkdirTemp(parsed.Directory, "controlload")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	var reservations loopback.Reservations
	defer reservations.Release()
	r := &rig{options: parsed}
	defer r.stop()
	if err := r.start(ctx, directory, &reservations); err != nil {
		return err
	}
	fmt.Printf("%d machines, %d cameras, %d old epochs each\n%-20s %8s %14s %13s %16s %11s %12s %14s %14s %12s\n", r.Machines, r.Cameras,
		r.OldEpochs, "phase", "seconds", "false failures", "leader cores", "follower cores", "leader MiB", "leader MB/s", "gateway cores", "gateway MiB", "emulator late")
	for _, phase := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"register", r.registerMachines}, {"admit", r.admitCameras},
		{"idle", func(context.Context) error { return nil }},
		{"disk fails", func(context.Context) error { return r.emulators[3].advance() }},
		{"machine fails", func(ctx context.Context) error { return r.failMachines(ctx, r.emulators[0]) }},
		{"rack fails", func(ctx context.Context) error { return r.failMachines(ctx, r.emulators[2]) }},
		{"leader fails", r.failLeader}, {"control returns", r.startControlNodes},
		{"leader and machine", func(ctx context.Context) error {
			return errors.Join(r.killLeader(ctx), r.failMachines(ctx, r.emulators[1]))
		}},
		{"control restarts", r.restartControlNodes},
	} {
		if err := r.measurePhase(ctx, phase.name, phase.run); err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
	}
	return nil
}

func (r *rig) start(ctx context.Context, directory string, reservations *loopback.Reservations) (err error) {
	access := clusterAccess{Directory: directory}
	if access.Authority, _, err = pki.NewAuthority(); err != nil {
		return err
	} else if r.controlNodes, err = planControlNodes(r.options, &access, reservations); err != nil {
		return err
	}
	shards := []shard{
		{access, 0, 1, machineRoles}, {access, 1, 1, machineRoles}, {access, machinesPerRack, machinesPerRack, machineRoles},
		{access, 2, machinesPerRack - 2, machineRoles},
	}
	for first := 2 * machinesPerRack; first < r.Machines; first += machinesPerEmulator {
		shards = append(shards, shard{access, first, min(machinesPerEmulator, r.Machines-first), machineRoles})
	}
	for first := 0; first < r.Gateways; first += gatewaysPerEmulator {
		shards = append(shards, shard{access, r.Machines + 1 + first, min(gatewaysPerEmulator, r.Gateways-first), []cluster.Role{cluster.RoleGateway}})
	}
	for _, machines := range shards {
		started, err := startEmulator(r.EmulatorCPUs, machines, &r.emulatorProgress)
		if err != nil {
			return err
		}
		r.emulators = append(r.emulators, started)
	}
	if r.gatewayEnv, err = access.newEnvironment(cluster.RoleGateway, r.Machines, nil); err != nil {
		return err
	} else if err := r.startControlNodes(ctx); err != nil {
		return err
	}
	r.gateway, err = controlclient.Connect(ctx, r.gatewayEnv, controlclient.Options{})
	return err
}

func (r *rig) stop() {
	for _, running := range r.emulators {
		running.kill()
	}
	for _, node := range r.controlNodes {
		node.kill()
	}
	if r.gateway != nil {
		r.gateway.Close()
	}
}

// measurePhase prints the duration of run. The other columns also cover settleDuration.
func (r *rig) measurePhase(ctx context.Context, name string, run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	const cpuSeconds = "process_cpu_seconds_total"
	previousCPU, previousBytes := map[string]float64{}, map[string]float64{}
	for _, node := range r.controlNodes {
		previousCPU[node.name], previousBytes[node.name] = node.fetchMetrics(ctx)[cpuSeconds], node.readWrittenBytes()
		if r.Profiles != "" {
			go r.saveProfile(ctx, node, name)
		}
	}
	r.maxLateness.Store(0)
	start, previousOwnCPU := time.Now(), measure.GetOwnCPUTime()
	if err := run(ctx); err != nil {
		return err
	}
	duration := time.Since(start)
	concurrency.Sleep(ctx, settleDuration)
	var leaderCores, followerCores, leaderBytes, leaderRate float64
	downCount := 0
	for _, node := range r.controlNodes {
		metrics := node.fetchMetrics(ctx)
		if metrics["process_start_time_seconds"] > float64(start.Unix()-1) {
			previousCPU[node.name], previousBytes[node.name] = 0, 0
		}
		cores := (metrics[cpuSeconds] - previousCPU[node.name]) / time.Since(start).Seconds()
		if metrics["faircam_control_is_leader"] == 1 {
			leaderCores, leaderBytes = cores, metrics["process_resident_memory_bytes"]
			leaderRate = (node.readWrittenBytes() - previousBytes[node.name]) / time.Since(start).Seconds()
		} else {
			followerCores = max(followerCores, cores)
		}
		downCount += node.countLogLines("node is down")
	}
	fmt.Printf("%-20s %8.2f %14d %13.2f %16.2f %11.0f %12.1f %14.2f %14d %11.2f s\n", name, duration.Seconds(), max(downCount-r.failureCount, 0),
		leaderCores, followerCores, leaderBytes/(1<<20), leaderRate/1e6, (measure.GetOwnCPUTime()-previousOwnCPU).Seconds()/time.Since(start).Seconds(),
		getLiveHeapBytes()>>20, time.Duration(r.maxLateness.Load()).Seconds())
	r.failureCount = max(r.failureCount, downCount)
	return ctx.Err()
}

// getLiveHeapBytes is mostly the gateway's view.
func getLiveHeapBytes() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// saveProfile saves nothing for a node that is killed meanwhile.
func (r *rig) saveProfile(ctx context.Context, node *controlNode, phase string) {
	if profile, err := node.fetchPage(ctx, "/debug/pprof/profile?seconds=4"); err == nil {
		_ = os.WriteFile(filepath.Join(r.Profiles, phase+" "+node.name+".pprof"), profile, 0o600)
	}
}

func waitUntil(ctx context.Context, interval time.Duration, condition func() bool) error {
	for !condition() {
		if !concurrency.Sleep(ctx, interval) {
			return ctx.Err()
		}
	}
	return nil
}

// startControlNodes starts those that do not run.
func (r *rig) startControlNodes(ctx context.Context) error {
	for _, node := range r.controlNodes {
		if node.command == nil || node.command.ProcessState != nil {
			if err := node.start(); err != nil {
				return err
			}
		}
	}
	return waitUntil(ctx, 100*time.Millisecond, func() bool {
		return !slices.ContainsFunc(r.controlNodes, func(node *controlNode) bool {
			_, err := node.fetchPage(ctx, "/readyz")
			return err != nil
		})
	})
}

// registerMachines returns once every node is up and has its view.
func (r *rig) registerMachines(ctx context.Context) error {
	for _, started := range r.emulators {
		if err := started.advance(); err != nil {
			return err
		}
	}
	return waitUntil(ctx, 200*time.Millisecond, func() bool {
		nodes := slices.DeleteFunc(r.gateway.ListNodes(""), func(node cluster.Node) bool { return node.DownSince != 0 })
		emulatedCount := len(machineRoles)*r.Machines + r.Gateways
		return len(nodes) == controlNodeCount+1+emulatedCount && r.connectedCount.Load() == int64(emulatedCount)
	})
}

// waitForWriters waits until each camera of ids has only one open epoch, of an owner that is not in failedOwners.
func (r *rig) waitForWriters(ctx context.Context, ids []string, failedOwners map[string]bool) error {
	return waitUntil(ctx, 10*time.Millisecond, func() bool {
		for ; len(ids) > 0; ids = ids[1:] {
			if camera, _ := r.gateway.GetCameraHead(ids[0]); failedOwners[camera.Owner] || !hasSoleWriter(&camera) {
				return false
			}
		}
		return true
	})
}

func (r *rig) failMachines(ctx context.Context, failed *emulator) error {
	owners := map[string]bool{}
	for offset := range failed.MachineCount {
		owners[getNodeName(cluster.RoleCapture, failed.FirstMachine+offset)] = true
	}
	failed.kill()
	r.failureCount += len(machineRoles) * failed.MachineCount
	var ids []string
	for _, camera := range r.gateway.ListCameras() {
		if owners[camera.Owner] || slices.ContainsFunc(camera.Epochs, func(epoch cluster.Epoch) bool {
			return epoch.Seal == nil && owners[epoch.Owner]
		}) {
			ids = append(ids, camera.ID)
		}
	}
	return r.waitForWriters(ctx, ids, owners)
}

func (r *rig) killLeader(ctx context.Context) error {
	for _, node := range r.controlNodes {
		if node.fetchMetrics(ctx)["faircam_control_is_leader"] == 1 {
			node.kill()
			r.failureCount++
			return nil
		}
	}
	return errors.New("there is no leader")
}

func (r *rig) waitForLeader(ctx context.Context) error {
	return waitUntil(ctx, 10*time.Millisecond, func() bool { return r.gateway.SyncView(ctx) == nil })
}

func (r *rig) failLeader(ctx context.Context) error {
	return errors.Join(r.killLeader(ctx), r.waitForLeader(ctx))
}

func (r *rig) restartControlNodes(ctx context.Context) error {
	if err := r.startControlNodes(ctx); err != nil {
		return err
	}
	for _, node := range r.controlNodes {
		node.kill()
	}
	return errors.Join(r.startControlNodes(ctx), r.waitForLeader(ctx))
}
