package control_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/testutil/controltest"
)

// BenchmarkControlPlane loads three control processes with the real clients of a whole cluster. Each
// capture client opens an epoch and seals the earlier ones for every camera that it is given.
//
//	go test ./internal/role/control -run '^$' -bench ControlPlane -benchtime 1x
func BenchmarkControlPlane(b *testing.B) {
	b.Run("6000-cameras", func(b *testing.B) { runLoad(b, 1, 0) })
	b.Run("24000-cameras", func(b *testing.B) { runLoad(b, 4, 0) })
	b.Run("14-days", func(b *testing.B) { runLoad(b, 1, 50) })
	b.Run("300-epochs", func(b *testing.B) { runLoad(b, 1, 300) })
}

// loadCluster is a multiple of the reference layout of 160 machines.
type loadCluster struct {
	*controltest.Cluster
	b         *testing.B
	processes []*controlProcess
	nodes     map[string]*loadNode
}

type loadNode struct {
	env         *node.Env
	client      *controlclient.Client
	changeCount atomic.Int64 // cameras received by the watch
}

func runLoad(b *testing.B, scale, epochCount int) {
	c := startLoadCluster(b, scale)
	c.measureDuration("admit", func() { c.admitCameras(6000 * scale) })
	if epochCount > 0 {
		c.addHistory(epochCount)
	}
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	c.measureDuration("open-all", func() {
		for _, member := range c.nodes {
			go member.followView(ctx)
		}
		c.waitUntilRecording("")
	})
	c.reportIdleCost()
	c.measureDuration("failover", func() { c.failCaptureNode("capture-0") })
	leader := c.getLeader()
	c.measureDuration("failover-with-leader", func() {
		leader.kill()
		c.failCaptureNode("capture-1")
	})
	c.measureDuration("rejoin", func() {
		leader.start(b)
		waitUntil(b, "the control node is ready", leader.isReady)
	})
	c.measureDuration("restart-all", func() {
		for _, process := range c.processes {
			process.kill()
		}
		for _, process := range c.processes {
			process.start(b)
		}
		waitUntil(b, "a leader answers", func() bool { return c.Admin.SyncView(ctx) == nil })
	})
	time.Sleep(6 * time.Second)
	downNodes := slices.DeleteFunc(c.Admin.ListNodes(""), func(node cluster.Node) bool { return node.DownSince == 0 })
	require.Len(b, downNodes, 2, "only the two failed capture nodes may be down")
}

func startLoadCluster(b *testing.B, scale int) *loadCluster {
	c := &loadCluster{Cluster: &controltest.Cluster{}, b: b, nodes: map[string]*loadNode{}}
	c.processes = startControlProcesses(b, c.Cluster)
	_, c.Admin = c.Connect(b, "admin", cluster.RoleGateway, controlclient.Options{})
	var group sync.WaitGroup
	for role, count := range map[cluster.Role]int{
		cluster.RoleCapture: 27 * scale, cluster.RoleRecord: 80 * scale, cluster.RoleDetect: 53*scale - 4,
	} {
		for index := range count {
			name, member := fmt.Sprintf("%s-%d", role, index), &loadNode{}
			c.nodes[name] = member
			options := controlclient.Options{
				Capacity: cluster.Capacity{
					Cores: 6, NetworkBytesPerSecond: 1.25e9, EncodeBytesPerSecond: 4e8, DiskBytesPerSecond: 2e8, FramesPerSecond: 1440,
				},
				Report: func() cluster.NodeReport { return newLoadReport(role) },
			}
			group.Go(func() { member.env, member.client = c.Connect(b, name, role, options) })
		}
	}
	c.measureDuration("register", group.Wait)
	return c
}

func newLoadReport(role cluster.Role) cluster.NodeReport {
	switch role {
	case cluster.RoleCapture:
		return cluster.NodeReport{
			Capture:  &cluster.CaptureReport{CameraCount: 222, StreamingCount: 222},
			Analysis: &cluster.AnalysisReport{LaneCounts: map[cluster.Priority]int{cluster.PriorityNormal: 222}},
		}
	case cluster.RoleRecord:
		return cluster.NodeReport{Record: &cluster.RecordReport{}}
	default:
		return cluster.NodeReport{Detect: &cluster.DetectReport{CapacityFramesPerSecond: 1440}}
	}
}

func (c *loadCluster) measureDuration(name string, run func()) {
	start := time.Now()
	run()
	c.b.ReportMetric(time.Since(start).Seconds(), name+"-s")
}

// admitCameras admits sites of 40 cameras, of which one in 20 has four times the usual bitrate.
func (c *loadCluster) admitCameras(count int) {
	puts := make([]controlclient.CameraPut, count)
	for index := range puts {
		id := fmt.Sprintf("camera-%05d", index)
		spec := cluster.CameraSpec{
			MainURL: "rtsp://camera.invalid/" + id + "/main", SubURL: "rtsp://camera.invalid/" + id + "/sub", Name: id,
			Site: fmt.Sprintf("site-%d", index/40), BitrateMbps: 2 + 3*rand.Float64(), Priority: cluster.PriorityNormal,
			Detector: cluster.DetectorSynthetic,
		}
		if index%20 == 0 {
			spec.BitrateMbps, spec.Priority = 14, cluster.PriorityCritical
		}
		puts[index] = controlclient.CameraPut{ID: id, Spec: spec}
	}
	results, err := c.Admin.PutCameras(c.b.Context(), puts, false)
	require.NoError(c.b, err)
	for _, result := range results {
		require.Nil(c.b, result.Err)
	}
}

// addHistory gives each camera epochCount sealed epochs over 14 days, each with a random owner.
func (c *loadCluster) addHistory(epochCount int) {
	env := c.NewEnv(c.b, "history", cluster.RoleGateway)
	length := 14 * 24 * time.Hour / time.Duration(epochCount)
	captures, subsets := c.Admin.ListNodes(cluster.RoleCapture), map[string][]cluster.Node{}
	for _, capture := range captures {
		subsets[capture.Name] = c.nodes[capture.Name].client.ListSubset(cluster.RoleRecord)
	}
	for chunk := range slices.Chunk(c.Admin.ListCameras(), 250) {
		request := controlclient.RecoverRequest{FromBackup: true}
		for _, camera := range chunk {
			for index := range epochCount {
				start := env.Clock.Now().Add(time.Duration(index-epochCount) * length)
				epoch := cluster.Epoch{Number: uint32(index + 1), Owner: captures[rand.IntN(len(captures))].Name, OpenedAt: start}
				epoch.Seal = &cluster.Seal{
					LastSequence: uint64(length.Seconds()), Start: start, End: start.Add(length), SealedAt: start.Add(length),
				}
				for _, memberIndex := range rand.Perm(len(subsets[epoch.Owner]))[:4] {
					epoch.Nodeset = append(epoch.Nodeset, subsets[epoch.Owner][memberIndex].Name)
				}
				camera.Epochs, camera.LastEpoch = append(camera.Epochs, epoch), epoch.Number
			}
			request.Cameras = append(request.Cameras, &camera)
		}
		response, err := controlclient.ExecuteMethod.Call(c.b.Context(), env.Client, c.Addresses[0],
			controlclient.Request{Recover: &request})
		require.NoError(c.b, err)
		require.Nil(c.b, response.Err)
	}
	require.NoError(c.b, c.Admin.SyncView(c.b.Context()))
}

// followView counts the changes of the node's view and takes over each camera that it is given.
func (n *loadNode) followView(ctx context.Context) {
	subscription := n.client.Subscribe()
	defer subscription.Close()
	owned := map[string]bool{}
	for {
		select {
		case <-subscription.Ready():
		case <-ctx.Done():
			return
		}
		for _, id := range subscription.TakeChanges().CameraIDs {
			n.changeCount.Add(1)
			camera, _ := n.client.GetCamera(id)
			isOwner := camera.Owner == n.env.Config.Name
			if isOwner && !owned[id] {
				go n.takeOver(ctx, id)
			}
			owned[id] = isOwner
		}
	}
}

// takeOver retries, as a capture node does, while no leader answers.
func (n *loadNode) takeOver(ctx context.Context, id string) {
	for {
		camera, opened, err := n.client.OpenEpoch(ctx, id)
		for _, epoch := range camera.Epochs {
			if err == nil && epoch.Seal == nil && epoch.Number < opened.Number {
				_, err = n.client.CommitSeal(ctx, id, epoch.Number, cluster.Seal{LastSequence: 1, End: n.env.Clock.Now()})
			}
		}
		if !errors.Is(err, context.DeadlineExceeded) {
			return
		}
	}
}

func (c *loadCluster) failCaptureNode(name string) {
	c.nodes[name].client.Close()
	c.waitUntilRecording(name)
}

// waitUntilRecording waits until every camera has exactly one open epoch, of an owner other than failed.
func (c *loadCluster) waitUntilRecording(failed string) {
	waitUntil(c.b, "every camera has a writer", func() bool {
		return !slices.ContainsFunc(c.Admin.ListCameras(), func(camera cluster.Camera) bool {
			index := slices.IndexFunc(camera.Epochs, func(epoch cluster.Epoch) bool { return epoch.Seal == nil })
			return camera.Owner == failed || index < 0 || index != len(camera.Epochs)-1 ||
				camera.Epochs[index].Owner != camera.Owner
		})
	})
}

func (c *loadCluster) getLeader() *controlProcess {
	status, err := c.Admin.GetStatus(c.b.Context())
	require.NoError(c.b, err)
	return c.processes[slices.IndexFunc(c.Nodes, func(control *controltest.Node) bool {
		return control.Name == status.Leader
	})]
}

func (c *loadCluster) reportIdleCost() {
	const period = 10 * time.Second
	time.Sleep(6 * time.Second) // until every view is persisted
	leader := c.getLeader()
	follower := c.processes[(slices.Index(c.processes, leader)+1)%len(c.processes)]
	before, followerBefore := leader.readMetrics(c.b), follower.readMetrics(c.b)
	time.Sleep(period)
	after, followerAfter := leader.readMetrics(c.b), follower.readMetrics(c.b)
	const cpu = "process_cpu_seconds_total"
	c.b.ReportMetric((after[cpu]-before[cpu])/period.Seconds(), "idle-leader-cores")
	c.b.ReportMetric((followerAfter[cpu]-followerBefore[cpu])/period.Seconds(), "idle-follower-cores")
	c.b.ReportMetric(after["process_resident_memory_bytes"]/(1<<20), "leader-MiB")
	for unit, name := range map[string]string{
		"idle-commits": "commit_seconds_count", "idle-watch-messages": "watch_messages_total",
	} {
		c.b.ReportMetric(after["faircam_control_"+name]-before["faircam_control_"+name], unit)
	}
	maxima := map[string]int64{}
	for _, member := range c.nodes {
		file, err := os.Stat(filepath.Join(member.env.Config.DataDir, "control-view"))
		require.NoError(c.b, err)
		for unit, value := range map[string]int64{
			"view-KiB": file.Size() >> 10, "view-nodes": int64(len(member.client.ListNodes(""))),
			"changes": member.changeCount.Load(),
		} {
			unit = fmt.Sprintf("%s-%s", member.env.Config.Role, unit)
			maxima[unit] = max(maxima[unit], value)
		}
	}
	for unit, value := range maxima {
		c.b.ReportMetric(float64(value), unit)
	}
}
