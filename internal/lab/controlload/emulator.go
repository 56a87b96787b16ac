package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/controlclient/controlenv"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
)

const (
	machinesPerRack = 20
	connectedLine   = "connected"

	retention        = 14 * 24 * time.Hour
	segmentsPerEpoch = 24_000
	runsPerEpoch     = 4
	usageBucketCount = 32
)

var machineRoles = []cluster.Role{cluster.RoleCapture, cluster.RoleRecord, cluster.RoleDetect}

// clusterAccess is what a node needs to join the cluster.
type clusterAccess struct {
	Authority        *pki.Authority
	ControlAddresses []string
	Directory        string
}

// shard is the machines of one emulator process. They fail together.
type shard struct {
	clusterAccess
	FirstMachine, MachineCount int
	Roles                      []cluster.Role
}

func getNodeName(role cluster.Role, machine int) string { return fmt.Sprint(role, "-", machine) }

// newEnvironment gives the node a server of its own if server is nil.
func (a *clusterAccess) newEnvironment(role cluster.Role, machine int, server *rpc.Server) (controlenv.Environment, error) {
	name := getNodeName(role, machine)
	env := controlenv.Environment{
		Name: name, Role: role, Machine: fmt.Sprint("machine-", machine), FailureDomain: fmt.Sprint("rack-", machine/machinesPerRack),
		Incarnation: rand.Text(), ControlAddresses: a.ControlAddresses, DataDirectory: filepath.Join(a.Directory, name),
		Logger: slog.New(slog.DiscardHandler), Clock: clock.New(), Server: server, Abort: func(cause error) { panic(cause) },
	}
	credentials, err := a.Authority.IssueCredentials(name, role, "127.0.0.1")
	if err != nil {
		return env, err
	}
	tlsConfig, err := credentials.NewTLSConfig()
	if err != nil {
		return env, err
	}
	if server == nil {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return env, err
		}
		env.Server = rpc.NewServer(listener, tlsConfig, nil)
	}
	env.Client, env.Address = rpc.NewClient(tlsConfig, nil), env.Server.Address()
	return env, os.MkdirAll(env.DataDirectory, 0o700)
}

// runEmulator reads a shard, prints a line once it has the certificates, and connects at the next input. From then on it
// prints the lateness of its timers, in nanoseconds, and connectedLine for each node that has its view. At each further
// input its first record node loses copies. It ends with its input.
func runEmulator(ctx context.Context) error {
	var machines shard
	decoder := json.NewDecoder(os.Stdin)
	if err := decoder.Decode(&machines); err != nil {
		return err
	}
	var nodes []*emulatedNode
	var server *rpc.Server
	for machine := machines.FirstMachine; machine < machines.FirstMachine+machines.MachineCount; machine++ {
		hostedHeartbeats := make(chan controlenv.HostedHeartbeat)
		for _, role := range machines.Roles {
			env, err := machines.newEnvironment(role, machine, server)
			if err != nil {
				return err
			}
			env.HostedHeartbeats, env.IsHosted = hostedHeartbeats, role == cluster.RoleRecord || role == cluster.RoleDetect
			nodes, server = append(nodes, &emulatedNode{env: env, cameras: map[string]*emulatedCamera{}}), env.Server
		}
	}
	controlclient.ListInventoriesMethod.Handle(server, rpc.FromControl, listInventories)
	fmt.Println(0)
	if err := decoder.Decode(new(bool)); err != nil {
		return err
	}
	for _, node := range nodes {
		go node.run(ctx)
	}
	go func() {
		const interval = 100 * time.Millisecond
		for start := time.Now(); concurrency.Sleep(ctx, interval); start = time.Now() {
			fmt.Println(int64(time.Since(start) - interval))
		}
	}()
	for decoder.Decode(new(bool)) == nil {
		nodes[slices.Index(machineRoles, cluster.RoleRecord)].removalCount.Add(1)
	}
	return nil
}

// listInventories answers that each member has all segments of the epoch in runsPerEpoch runs, and has expired earlier video.
func listInventories(_ context.Context, queries []controlclient.InventoryQuery) ([]controlclient.EpochInventory, error) {
	answers, now := make([]controlclient.EpochInventory, len(queries)), clock.FromStd(time.Now())
	for index, query := range queries {
		answer := &answers[index]
		answer.HasSegments, answer.Watermark, answer.DeletedCause = true, segmentsPerEpoch, cluster.CauseExpired
		answer.Deleted = segment.Run{First: 1, Last: segmentsPerEpoch, Start: now.Add(-2 * retention), End: now.Add(-retention)}
		for first := uint64(1); first < segmentsPerEpoch; first += segmentsPerEpoch / runsPerEpoch {
			start := now.Add(time.Duration(first) * time.Second)
			answer.Runs = append(answer.Runs, segment.Run{
				Epoch: query.Epoch, First: first, Last: first + segmentsPerEpoch/runsPerEpoch - 1, Start: start, End: start.Add(time.Minute),
			})
		}
	}
	return answers, nil
}

type emulatedNode struct {
	env       controlenv.Environment
	client    *controlclient.Client
	startedAt clock.Time
	// removalCount rises when a record node loses a disk.
	removalCount atomic.Int64

	mutex   sync.Mutex
	cameras map[string]*emulatedCamera // with a session
}

type emulatedCamera struct {
	epochNumber        uint32 // of this node's takeover, or zero
	isOwned, isOpening bool
	firstKeyframe      clock.Time
}

func (n *emulatedNode) run(ctx context.Context) {
	n.startedAt = n.env.Clock.Now()
	capacity := cluster.Capacity{Cores: 8, NetworkBytesPerSecond: 1.25e9, SetupSlotCount: 2, DiskBytes: 1e14, FramesPerSecond: 300}
	client, err := controlclient.Connect(ctx, n.env, controlclient.Options{Capacity: capacity, Report: n.buildReport})
	if err != nil {
		return
	} else if fmt.Println(connectedLine); n.env.Role == cluster.RoleGateway {
		monitor.NewCluster(client, n.env.Clock, func(api.Health) {}).Run(ctx)
	}
	if n.env.Role != cluster.RoleCapture {
		return
	}
	n.client = client
	subscription := client.Subscribe()
	defer subscription.Close()
	for {
		select {
		case <-subscription.Ready():
		case <-ctx.Done():
			return
		}
		for _, id := range subscription.TakeChanges().CameraIDs {
			n.updateCamera(ctx, id)
		}
	}
}

func (n *emulatedNode) updateCamera(ctx context.Context, id string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	camera, _ := n.client.GetCamera(id)
	if !slices.Contains([]string{camera.Owner, camera.Standby, camera.Candidate}, n.env.Name) {
		delete(n.cameras, id)
		return
	}
	session := n.cameras[id]
	if session == nil {
		session = &emulatedCamera{firstKeyframe: n.env.Clock.Now()}
		n.cameras[id] = session
	}
	latest, _ := camera.GetLatestEpoch()
	session.isOwned = camera.Owner == n.env.Name
	// The view can still lack this node's own takeover.
	if !session.isOwned {
		session.epochNumber = 0
	} else if !session.isOpening && (session.epochNumber == 0 || latest.Outdated && latest.Number >= session.epochNumber) {
		session.isOpening = true
		go func() {
			number, err := n.takeOver(ctx, id)
			n.mutex.Lock()
			if session.isOpening = false; err == nil {
				session.epochNumber = number
			}
			n.mutex.Unlock()
			if errors.Is(err, controlclient.ErrUnavailable) && ctx.Err() == nil {
				n.updateCamera(ctx, id)
			}
		}()
	}
}

// takeOver opens an epoch and seals the earlier ones.
func (n *emulatedNode) takeOver(ctx context.Context, id string) (uint32, error) {
	camera, opened, err := n.client.OpenEpoch(ctx, id)
	for _, epoch := range camera.Epochs {
		if err == nil && epoch.Seal == nil && epoch.Number < opened.Number {
			_, err = n.client.CommitSeal(ctx, id, epoch.Number, cluster.Seal{LastSequence: segmentsPerEpoch, End: n.env.Clock.Now()})
		}
	}
	return opened.Number, err
}

// hasSoleWriter reports whether the only open epoch is the latest, and belongs to the owner.
func hasSoleWriter(camera *cluster.Camera) bool {
	index := slices.IndexFunc(camera.Epochs, func(epoch cluster.Epoch) bool { return epoch.Seal == nil })
	return index >= 0 && index == len(camera.Epochs)-1 && camera.Epochs[index].Owner == camera.Owner
}

func (n *emulatedNode) buildReport() cluster.NodeReport {
	switch n.env.Role {
	case cluster.RoleRecord:
		report := &cluster.RecordReport{CapacityBytes: 1e14, AvailableBytes: 9e13, RemovalCount: n.removalCount.Load()}
		for bucket := range time.Duration(usageBucketCount) {
			end := n.startedAt.Add((bucket + 1 - usageBucketCount) * (retention / usageBucketCount))
			report.Usage = append(report.Usage, cluster.UsageBucket{End: end, Bytes: 1e13 / usageBucketCount})
		}
		return cluster.NodeReport{Record: report}
	case cluster.RoleGateway:
		return cluster.NodeReport{}
	case cluster.RoleDetect:
		return cluster.NodeReport{Detect: &cluster.DetectReport{WorkerCount: 1, CapacityFramesPerSecond: 300}}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	report := &cluster.CaptureReport{StartedAt: n.startedAt}
	for id, session := range n.cameras {
		if session.isOwned {
			report.CameraCount++
		} else {
			report.Sessions = append(report.Sessions, cluster.SessionReport{Camera: id, IsConnected: true, FirstKeyframe: session.firstKeyframe})
		}
	}
	report.StreamingCount = report.CameraCount
	return cluster.NodeReport{Capture: report, Analysis: &cluster.AnalysisReport{
		LaneCounts: map[cluster.Priority]int{cluster.PriorityNormal: report.CameraCount}, UsableDetectCount: 12,
	}}
}
