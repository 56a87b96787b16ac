package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/emulation"
	"github.com/faircam/faircam/internal/lab/scenario"
	"github.com/faircam/faircam/internal/role/gateway/federation/cell"
)

const (
	// maxConcurrentCellStarts keeps each cell within the launcher's timeout.
	maxConcurrentCellStarts = 4
	backlogBatchSize        = 25
)

// cellRun is the run of one cell: an ordinary local run, whose cluster the hub reaches through link.
type cellRun struct {
	coordinator
	index  int
	record runRecord
	// relays has a listener for each gateway, by the index of its node.
	relays map[int]net.Listener
	// attachedHub is nil unless the cell is enrolled at a hub that outlasts the run.
	attachedHub *testCluster
}

// cellResult is what a shard reports about one of its cells.
type cellResult struct {
	Verdict checker.Cell
	// Record has neither observations nor a truth.
	Record runRecord
}

// cellGroup has the cells that run on this machine.
type cellGroup []*cellRun

// linkListeners opens the listeners that the hub calls: those of the cells' links, and the webhook.
type linkListeners struct {
	host      string
	firstPort int // zero selects free ports
	count     atomic.Int64
}

func (c *Command) newLinkListeners() (*linkListeners, error) {
	if c.network != nil {
		return &linkListeners{host: emulation.RouterHost}, nil
	}
	host, portText, _ := net.SplitHostPort(cmp.Or(c.LinkAddress, "127.0.0.1:0"))
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || host == "" {
		return nil, fmt.Errorf("--link-address is %q: use HOST:PORT", c.LinkAddress)
	}
	return &linkListeners{host: host, firstPort: int(port)}, nil
}

// openListener returns a listener and the address at which the hub reaches it.
func (l *linkListeners) openListener() (net.Listener, string, error) {
	listenHost, port := l.host, l.firstPort
	if net.ParseIP(l.host) == nil {
		listenHost = "" // A name may resolve to another address on its own machine.
	}
	if port != 0 {
		port += int(l.count.Add(1)) - 1
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(listenHost, strconv.Itoa(port)))
	if err != nil {
		return nil, "", fmt.Errorf("--link-address needs a free port for each gateway of a cell: %w", err)
	}
	return listener, net.JoinHostPort(l.host, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)), nil
}

// listOwnCells returns the indexes of this shard's cells. The coordinator has none if there are other shards.
func (c *Command) listOwnCells(plan *scenario.Plan) []int {
	if c.ShardCount == 1 {
		return share{0, 1}.listIndexes(len(plan.Cells))
	}
	return share{c.ShardIndex - 1, c.ShardCount - 1}.listIndexes(len(plan.Cells))
}

// startCells returns when this shard's cells are enrolled and record. The caller closes them, also after an error.
func (c *Command) startCells(ctx context.Context, plan *scenario.Plan, hub *testCluster, listeners *linkListeners,
	directory string) (cells cellGroup, err error) {
	for _, index := range c.listOwnCells(plan) {
		own := *plan.Cells[index]
		own.Nodes = slices.Clone(own.Nodes)
		command := &Command{
			Scheduler: c.Scheduler, LatenessLimit: c.LatenessLimit, ShardCount: 1, Executable: c.Executable,
			logger: c.logger.With("cell", own.CellName), network: c.network,
		}
		link := emulation.NewWideAreaLink(plan.Scenario.Cells.LinkDelay, plan.Scenario.Cells.LinkMbps)
		r := &cellRun{coordinator: coordinator{Command: command, plan: &own, link: link}, index: index, relays: map[int]net.Listener{}}
		cells = append(cells, r)
		if err := r.openRelays(listeners); err != nil {
			return cells, err
		}
	}
	// The nodes choose free ports, so they start only once all relays have theirs.
	starts, ctx := errgroup.WithContext(ctx)
	starts.SetLimit(maxConcurrentCellStarts)
	for _, r := range cells {
		starts.Go(func() error {
			if err := r.start(ctx, hub, directory); err != nil {
				return fmt.Errorf("start %s: %w", r.plan.CellName, err)
			}
			return nil
		})
	}
	return cells, starts.Wait()
}

func (r *cellRun) start(ctx context.Context, hub *testCluster, runDirectory string) (err error) {
	directory := filepath.Join(runDirectory, r.plan.CellName)
	logDirectory := filepath.Join(runDirectory, logDirectoryName, r.plan.CellName)
	if err := cmp.Or(ctx.Err(), os.Mkdir(directory, 0o700), os.Mkdir(logDirectory, 0o700),
		os.Symlink(filepath.Join("..", logDirectoryName, r.plan.CellName), filepath.Join(directory, logDirectoryName))); err != nil {
		return err
	}
	if r.shards, err = r.startShardServer(r.plan); err != nil {
		return err
	}
	if r.simulators, err = r.openSimulators(ctx, r.plan, directory); err != nil {
		return err
	}
	if r.cluster, err = r.openCluster(ctx, r.plan, directory); err != nil {
		return err
	}
	for index, listener := range r.relays {
		r.link.Relay(listener, r.cluster.nodes[index].HubAddress)
	}
	if err := cmp.Or(r.checkTimeline(), r.enroll(ctx, hub)); err != nil {
		return err
	}
	if r.record.StartupTime, err = r.startCameras(ctx); err != nil {
		return err
	}
	if _, err := r.simulators.measureClocks(ctx); err != nil {
		return err
	}
	r.schedule.clusterOffset, err = r.cluster.measureClock(ctx)
	r.schedule.clusterOffset.Source = r.plan.CellName
	return err
}

// openRelays makes each gateway advertise a relay of the link.
func (r *cellRun) openRelays(listeners *linkListeners) error {
	for index, member := range r.plan.Nodes {
		if member.Role == cluster.RoleGateway {
			listener, address, err := listeners.openListener()
			if err != nil {
				return err
			}
			r.relays[index], r.plan.Nodes[index].Arguments = listener, []string{"--hub-advertise=" + address}
		}
	}
	return nil
}

func (r *cellRun) enroll(ctx context.Context, hub *testCluster) error {
	if cells, _ := checker.FetchReply(ctx, hub.gateways, func(ctx context.Context, client *apiclient.Client) ([]api.Cell, error) {
		return client.ListCells(ctx)
	}); slices.ContainsFunc(cells, func(listed api.Cell) bool { return listed.Name == r.plan.CellName }) {
		return errors.New("the hub already has a cell of that name: remove it with `faircam cell remove`, or use another hub")
	}
	// A new cluster accepts the calls once it has raised its cluster version, and both are safe to repeat.
	return pollUntil(ctx, statusTimeout, time.Second, func() error {
		token, err := checker.FetchReply(ctx, r.cluster.gateways, func(ctx context.Context, client *apiclient.Client) (api.CellToken, error) {
			return client.CreateCellToken(ctx)
		})
		if err != nil {
			return err
		}
		return hub.gateways.SendRequest(func(client *apiclient.Client) error {
			_, err := client.AddCell(ctx, token.Name, api.CellEnrollment{Token: token.Token})
			if err == nil && !hub.isLocal {
				r.attachedHub = hub
			}
			return err
		})
	})
}

func (r *cellRun) leaveAttachedHub() {
	if r.attachedHub == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := r.attachedHub.gateways.SendRequest(func(client *apiclient.Client) error {
		return client.Call(ctx, http.MethodDelete, "/cells/"+r.plan.CellName, nil, nil, nil)
	}); err != nil {
		r.logger.Warn("the cell was not removed from the hub", "error", err)
	}
}

func (cells cellGroup) close() {
	var closes errgroup.Group
	for _, r := range cells {
		closes.Go(func() error {
			r.leaveAttachedHub()
			for _, listener := range r.relays {
				_ = listener.Close() // The link has it only if the cell has started.
			}
			if r.link.Close(); r.cluster != nil {
				r.cluster.close()
			}
			if r.simulators != nil {
				r.simulators.close()
			}
			return nil
		})
	}
	_ = closes.Wait() // No function fails.
}

// measureScenario performs the timeline from start in every cell, and judges each.
func (cells cellGroup) measureScenario(ctx context.Context, start time.Time) ([]cellResult, error) {
	runs, ctx := errgroup.WithContext(ctx)
	for _, r := range cells {
		r.schedule.start = start
		r.shards.announceStart(startMessage{CameraIndexes: [][]int{share{0, 1}.listIndexes(len(r.plan.Cameras))}})
		runs.Go(func() error { return r.measureScenario(ctx, &r.record) })
	}
	if err := runs.Wait(); err != nil {
		return nil, err
	}
	var results []cellResult
	for index, r := range cells {
		result := cellResult{checker.EvaluateCell(r.plan.CellName, r.index, r.record.Truth, r.record.Observations), r.record}
		result.Record.Truth, result.Record.Observations = checker.Truth{}, nil
		if index > 0 { // The cells of a machine have sampled the same checker and host.
			result.Record.Processes = slices.DeleteFunc(result.Record.Processes, func(history processHistory) bool {
				return history.Node.Role == roleChecker || history.Node.Role == roleMachine
			})
		}
		results = append(results, result)
	}
	return results, nil
}

// performCellFault returns when the step is over.
func (t *timeline) performCellFault(ctx context.Context, step scenario.Step) error {
	switch step.Fault {
	case scenario.AlertBacklog:
		return t.storeOldAlerts(ctx, step)
	case scenario.CutCell:
		defer t.link.Cut()()
	case scenario.LimitCellLink:
		t.link.SetRate(step.Name, float64(step.Mbps))
		defer t.link.SetRate(step.Name, 0)
	}
	t.schedule.sleepUntil(ctx, step.End())
	return nil
}

// storeOldAlerts publishes the step's alerts evenly over its duration. Another step may stop a gateway meanwhile.
func (t *timeline) storeOldAlerts(ctx context.Context, step scenario.Step) error {
	interval := scenario.BacklogSpan / time.Duration(step.Count)
	start := clock.FromStd(t.schedule.getClusterStart()).Add(-scenario.BacklogSpan - time.Minute)
	for first := 0; first < step.Count; first += backlogBatchSize {
		t.schedule.sleepUntil(ctx, step.At+step.Duration*time.Duration(first)/time.Duration(step.Count))
		if err := t.injectFault(ctx, t.selectHealthiestNode(cluster.RoleGateway), cell.AlertFault, cell.OldAlerts{
			Count: min(backlogBatchSize, step.Count-first), Start: start.Add(time.Duration(first) * interval), Interval: interval,
		}); err != nil {
			return err
		}
	}
	return nil
}
