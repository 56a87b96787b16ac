package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

const (
	realCameraCount = 16
	// settleDuration lets the last alerts of a phase arrive.
	settleDuration = 3 * time.Second
	pollInterval   = 100 * time.Millisecond
)

// rig is a running hub with its cells and observers.
type rig struct {
	options
	hub, realCell *launcher.Cluster
	cells         []*emulatedCell
	// raised has the alerts of the emulated cells that were not cut off, and delayed the others.
	raised, delayed, atRealCell, atHub, atWebhook arrivals
	cleanups                                      []func()
}

func runPhases(ctx context.Context, parsed options) error {
	if parsed.Cells < parsed.CutCells+2 || parsed.Cameras < 1 || parsed.AlertRate <= 0 {
		return errors.New("use at least 2 more --cells than --cut-cells, and positive --cameras and --alert-rate")
	}
	r := &rig{options: parsed}
	defer func() {
		for _, cleanup := range slices.Backward(r.cleanups) {
			cleanup()
		}
	}()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := r.startClusters(ctx); err != nil {
		return err
	}
	if err := r.enrollCells(ctx); err != nil {
		return err
	}
	if r.Serve {
		r.serveConsole(ctx)
		return nil
	}
	go r.atHub.followFeed(ctx, r.hub.API)
	go r.atRealCell.followFeed(ctx, r.realCell.API)
	concurrency.Sleep(ctx, settleDuration)
	go r.raiseAlerts(ctx)
	r.measurePhase(ctx, "steady")
	if err := r.timeLists(ctx); err != nil {
		return err
	}
	if err := r.restartGateways(ctx); err != nil {
		return err
	}
	return r.cutAndHeal(ctx)
}

func (r *rig) serveConsole(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for input := bufio.NewScanner(os.Stdin); input.Scan(); {
			for _, cell := range r.cells[:r.CutCells] {
				cell.isCut.Store(true)
			}
		}
	}()
	fmt.Printf("%s/#token=%s\n", r.hub.APIURL, r.hub.AdminToken)
	r.raiseAlerts(ctx)
}

func (r *rig) startClusters(ctx context.Context) error {
	directory, err := os.MkdirTemp(r.Directory, "hubload")
	if err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, func() { _ = os.RemoveAll(directory) })
	start := func(name, cellName string, counts launcher.NodeCounts) (*launcher.Cluster, error) {
		started, err := launcher.Start(ctx, launcher.Options{
			Executable: r.Executable, DataDir: filepath.Join(directory, name), CellName: cellName, Nodes: counts.BuildSpecs(),
		})
		if err == nil {
			r.cleanups = append(r.cleanups, started.Stop)
		}
		return started, err
	}
	if r.realCell, err = start("cell", "real", launcher.NodeCounts{Control: 1, Machines: 3, Gateway: 1}); err != nil {
		return err
	}
	if r.hub, err = start("hub", "", launcher.NodeCounts{Control: 3, Record: 3, Gateway: 2}); err != nil {
		return err
	}
	webhook := httptest.NewServer(&r.atWebhook)
	r.cleanups = append(r.cleanups, webhook.Close)
	output := api.OutputSpec{URL: webhook.URL, Types: []string{api.EventAlert}}
	return cmp.Or(r.hub.API.Call(ctx, http.MethodPut, "/outputs/dispatch", nil, output, nil), r.hub.EnrollCell(ctx, r.realCell),
		r.addRealCameras(ctx))
}

func (r *rig) addRealCameras(ctx context.Context) error {
	configs := simulator.NewDemoCameras(realCameraCount)
	for index := range configs {
		configs[index].Main.BitrateMbps, configs[index].Sub.BitrateMbps = 0.2, 0.1
		configs[index].Intrusions = simulator.IntrusionConfig{MeanInterval: 4 * time.Second, Duration: time.Second}
	}
	cameras, err := simulator.Start(simulator.Options{Seed: uint64(time.Now().Unix()), ListenAddress: "127.0.0.1:0", Cameras: configs})
	if err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, cameras.Close)
	for _, camera := range cameras.ListCameras() {
		spec := api.CameraSpec{MainURL: camera.MainURL, SubURL: camera.SubURL, Detector: "synthetic", BitrateMbps: 0.2}
		if _, err := r.hub.API.PutCamera(ctx, "real."+camera.ID, spec); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) enrollCells(ctx context.Context) error {
	startTime := time.Now()
	var enrollments errgroup.Group
	enrollments.SetLimit(32)
	for index := range r.Cells {
		cell, err := startEmulatedCell(fmt.Sprintf("cell-%04d", index), r.Cameras)
		if err != nil {
			return errors.Join(err, enrollments.Wait())
		}
		r.cells, r.cleanups = append(r.cells, cell), append(r.cleanups, func() { _ = cell.server.Close() })
		enrollments.Go(func() error {
			_, err := r.hub.API.AddCell(ctx, cell.name, api.CellEnrollment{Token: cell.token})
			return err
		})
	}
	if err := enrollments.Wait(); err != nil {
		return err
	}
	return r.waitForCells(ctx, "enrollment", startTime, api.CellConnected)
}

// waitForCells prints when, after startTime, every cell has one of states.
func (r *rig) waitForCells(ctx context.Context, name string, startTime time.Time, states ...string) error {
	for concurrency.Sleep(ctx, pollInterval) {
		cells, err := r.hub.API.ListCells(ctx)
		if err == nil && !slices.ContainsFunc(cells, func(cell api.Cell) bool { return !slices.Contains(states, cell.State) }) {
			fmt.Printf("%s: all %d cells are %s after %.1f s\n", name, len(cells), strings.Join(states, " or "),
				time.Since(startTime).Seconds())
			break
		}
	}
	return ctx.Err()
}

func (r *rig) raiseAlerts(ctx context.Context) {
	for next := time.Now(); concurrency.Sleep(ctx, time.Until(next)); {
		next = next.Add(time.Duration(rand.ExpFloat64() / r.AlertRate * float64(time.Second)))
		cell := r.cells[rand.N(len(r.cells))]
		if rand.N(10) == 0 {
			cell = r.cells[len(r.cells)-1]
		}
		if isCut, id := cell.isCut.Load(), cell.raiseAlert(time.Now()); isCut {
			r.delayed.add(id)
		} else {
			r.raised.add(id)
		}
	}
}

// readUsage returns the CPU seconds and the resident bytes of a running node.
func readUsage(node *launcher.Node) (cpuSeconds float64, residentSize int) {
	process, err := procfs.NewProc(node.PID())
	if err != nil {
		return 0, 0
	}
	stat, _ := process.Stat() // It is zero after the process has ended.
	return stat.CPUTime(), stat.ResidentMemory()
}

func (r *rig) measurePhase(ctx context.Context, name string) {
	startTime, startUsage := time.Now(), map[string]float64{}
	for _, node := range r.hub.Nodes {
		startUsage[node.Name], _ = readUsage(node)
	}
	concurrency.Sleep(ctx, r.PhaseDuration)
	endTime := time.Now()
	var usage []string
	for _, node := range r.hub.Nodes {
		cpuSeconds, size := readUsage(node)
		usage = append(usage, fmt.Sprintf("%s %.2f cores %d MB", node.Name,
			(cpuSeconds-startUsage[node.Name])/endTime.Sub(startTime).Seconds(), size/1e6))
	}
	concurrency.Sleep(ctx, settleDuration)
	fmt.Printf("%s\n  real cell's feed to the hub's: %s\n  emulated cells to the hub's feed: %s\n  emulated cells to its webhook: %s\n  %s\n",
		name, describeDelays(&r.atRealCell, &r.atHub, startTime, endTime), describeDelays(&r.raised, &r.atHub, startTime, endTime),
		describeDelays(&r.raised, &r.atWebhook, startTime, endTime), strings.Join(usage, ", "))
}

func (r *rig) timeLists(ctx context.Context) error {
	for _, path := range []string{"/status", "/coverage", "/cells", "/sites", "/holds", "/cameras"} {
		startTime := time.Now()
		if err := r.hub.API.Call(ctx, http.MethodGet, path, nil, nil, nil); err != nil {
			return err
		}
		fmt.Printf("GET %s: %d ms\n", path, time.Since(startTime).Milliseconds())
	}
	startTime := time.Now()
	cameras, err := r.hub.API.ListCameras(ctx)
	if expected := r.Cells*r.Cameras + realCameraCount; err == nil && len(cameras) != expected {
		err = fmt.Errorf("the hub lists %d of %d cameras", len(cameras), expected)
	}
	fmt.Printf("all %d cameras: %d ms\n", len(cameras), time.Since(startTime).Milliseconds())
	return err
}

// restartGateways kills all gateways, so that no running one covers for those that start.
func (r *rig) restartGateways(ctx context.Context) error {
	gateways := r.hub.ListNodes(cluster.RoleGateway)
	for _, gateway := range gateways {
		gateway.Kill()
	}
	startTime := time.Now()
	for _, gateway := range gateways {
		if err := gateway.Start(); err != nil {
			return err
		}
	}
	var wait sync.WaitGroup
	defer wait.Wait()
	wait.Go(func() { r.measurePhase(ctx, "from the start of both gateways") })
	return r.waitForCells(ctx, "start", startTime, api.CellConnected, api.CellCatchingUp)
}

// cutAndHeal measures the other cells beside a backlog, and then checks that every alert has arrived.
func (r *rig) cutAndHeal(ctx context.Context) error {
	for _, cell := range r.cells[:r.CutCells+1] {
		cell.isCut.Store(true)
	}
	for index := range r.Backlog {
		r.delayed.add(r.cells[0].raiseAlert(time.Now().Add(-72*time.Hour + time.Duration(index)*10*time.Second)))
	}
	concurrency.Sleep(ctx, api.StaleAge+settleDuration)
	r.cells[0].isCut.Store(false)
	healedAt := time.Now()
	concurrency.Sleep(ctx, 2*settleDuration) // Its link first times out.
	r.measurePhase(ctx, fmt.Sprintf("beside a backlog of %d alerts and %d cut cells", r.Backlog, r.CutCells))
	for _, cell := range r.cells {
		cell.isCut.Store(false)
	}
	if err := r.waitForCells(ctx, "backlog", healedAt, api.CellConnected); err != nil {
		return err
	}
	endTime := time.Now()
	concurrency.Sleep(ctx, settleDuration)
	missingCount := 0
	for _, target := range []map[string]time.Time{r.atHub.copyTimes(), r.atWebhook.copyTimes()} {
		for _, source := range []*arrivals{&r.raised, &r.delayed, &r.atRealCell} {
			for id, raisedAt := range source.copyTimes() {
				if target[id].IsZero() && raisedAt.Before(endTime) {
					missingCount++
				}
			}
		}
	}
	if missingCount > 0 {
		return fmt.Errorf("the feed and the webhook together lack %d alerts", missingCount)
	}
	fmt.Printf("the feed and the webhook have all alerts, of %d\n", len(r.atHub.copyTimes()))
	return nil
}
