package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/scenario"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

// Stored segments are verified again recheckDelay after the start and the end of each node fault.
const recheckDelay = 500 * time.Millisecond

// maxReadsPerShard lets eight shards on one machine share a gateway, which by default serves one client 768 streams.
const maxReadsPerShard = 96

// minGroupsPerShard gives a shard several owners, so that it does not take one slow node for its own delay.
const minGroupsPerShard = 16

// share is every count-th index, from first. It is empty unless first is in [0, count).
type share struct{ first, count int }

func (s share) listIndexes(total int) (indexes []int) {
	for index := s.first; 0 <= s.first && s.first < s.count && index < total; index += s.count {
		indexes = append(indexes, index)
	}
	return indexes
}

// getClientShare returns this shard's share of the API clients.
func (c *Command) getClientShare() share {
	count := cmp.Or(c.ConsoleShardCount, c.ShardCount)
	return share{c.ShardIndex - (c.ShardCount - count), count}
}

// divideCameras gives each of shardCount shards an equal number of indexes of cameras. It keeps the cameras of an owner
// together, because each pair of a capture node and a shard's gateway costs the node ten messages a second.
func divideCameras(cameras []scenario.Camera, listed []api.Camera, shardCount int) [][]int {
	owners := map[string]string{}
	for _, camera := range listed {
		owners[camera.ID] = camera.Owner
	}
	groupSize := max(len(cameras)/shardCount/minGroupsPerShard, 1)
	order, groups, ownedCounts := make([]int, len(cameras)), make([]string, len(cameras)), map[string]int{}
	for index, camera := range cameras {
		owner := owners[camera.ID]
		hash := sha256.Sum256(fmt.Append(nil, owner, "/", ownedCounts[owner]/groupSize)) // Adjacent names share a host.
		order[index], groups[index] = index, string(hash[:])
		ownedCounts[owner]++
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(groups[a], groups[b]) })
	divided := make([][]int, shardCount)
	for index := range divided {
		divided[index] = slices.Sorted(slices.Values(order[index*len(order)/shardCount : (index+1)*len(order)/shardCount]))
	}
	return divided
}

// shard verifies a share of the cameras and runs a share of the API clients.
type shard struct {
	clients  share
	plan     *scenario.Plan
	gateways *checker.Gateways
	consoles []*checker.Gateways
	schedule schedule
	logger   *slog.Logger
	verifier *simulator.Verifier
	observer *checker.Observer

	mutex     sync.Mutex
	playbacks []playbackSample
}

// shardResult is what a shard sends to the coordinator.
type shardResult struct {
	Share        *checker.Share
	Playbacks    []playbackSample
	ClockOffsets []clockOffset
	// Observations is nil unless the coordinator asked for them.
	Observations *checker.Observations
	Cells        []cellResult
}

func (c *Command) newShard(plan *scenario.Plan, target *testCluster, times schedule, cameraIndexes [][]int) *shard {
	clientShare := c.getClientShare()
	s := &shard{
		clients: clientShare, plan: plan, gateways: target.gateways, consoles: target.consoles, schedule: times,
		logger:   c.logger,
		verifier: simulator.NewVerifier(plan.Scenario.Seed),
	}
	var cameras []scenario.Camera
	if c.ShardIndex < len(cameraIndexes) {
		for _, index := range cameraIndexes[c.ShardIndex] {
			cameras = append(cameras, plan.Cameras[index])
		}
	}
	config := s.buildObserverConfig(cameras)
	config.Consoles, config.ShardIndex, config.ReadsBackAtEnd = s.consoles, c.ShardIndex, target.isLocal
	if c.ShardCount > 1 {
		config.MaxReadCount = maxReadsPerShard
	}
	config.ConsumerCount = len(clientShare.listIndexes(plan.Scenario.Readers.AlertConsumers))
	config.HasRedundantConsumers = plan.Scenario.Readers.RedundantAlerts
	config.HasRoamingConsumer, config.ListsAlerts = clientShare.first == 0, c.ShardIndex == 0
	for _, step := range plan.Steps {
		if step.Fault.TargetsNodes() && step.Fault.Category() != scenario.CategoryDetector && !step.Consoles {
			config.RecheckTimes = append(config.RecheckTimes, step.At+recheckDelay, step.End()+recheckDelay)
		}
	}
	slices.Sort(config.RecheckTimes)
	s.observer = checker.NewObserver(config)
	return s
}

func canAffectGateways(step scenario.Step) bool {
	return !slices.Contains([]scenario.Category{scenario.CategoryCamera, scenario.CategoryDisk, scenario.CategoryDetector},
		step.Fault.Category())
}

func (s *shard) buildObserverConfig(cameras []scenario.Camera) checker.Config {
	config := checker.Config{
		Gateways: s.gateways, Start: s.schedule.start, ClusterStart: s.schedule.getClusterStart(),
		Duration: s.plan.Scenario.Duration, Retention: s.plan.Scenario.Cluster.Retention, Logger: s.logger,
		RunCameraCount:   len(s.plan.Cameras),
		HasQuietGateways: s.plan.Scenario.Readers.Playbacks == 0 && !slices.ContainsFunc(s.plan.Steps, canAffectGateways),
	}
	for _, camera := range cameras {
		config.Cameras = append(config.Cameras, checker.Camera{ID: camera.ID, VerifyFrame: func(data []byte) (uint64, error) {
			found, err := s.verifier.VerifyFrame(camera.ID, data)
			if err == nil && found.Substream {
				return 0, errors.New("the frame belongs to the substream")
			}
			return found.Sequence, err
		}})
	}
	return config
}

func (s *shard) observeRun(ctx context.Context) (*checker.Observations, error) {
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	s.startReaders(ctx, &readers)
	observations, err := s.observer.Run(ctx)
	cancel()
	readers.Wait()
	return observations, err
}
