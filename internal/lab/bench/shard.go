package bench

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/scenario"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

// Stored segments are verified again recheckDelay after the start and the end of each node fault.
const recheckDelay = 500 * time.Millisecond

// maxReadsPerShard lets eight shards on one machine share a gateway, which by default serves one client 768 streams.
const maxReadsPerShard = 96

// share is every count-th index, from first. It is empty unless first is in [0, count).
type share struct{ first, count int }

func (s share) listIndexes(total int) (indexes []int) {
	for index := s.first; 0 <= s.first && s.first < s.count && index < total; index += s.count {
		indexes = append(indexes, index)
	}
	return indexes
}

// getShares returns this shard's share of the cameras and of the API clients.
func (c *Command) getShares() (cameras, clients share) {
	cameras = share{c.ShardIndex, c.ShardCount - c.ConsoleShardCount}
	if c.ConsoleShardCount == 0 {
		return cameras, cameras
	}
	return cameras, share{c.ShardIndex - cameras.count, c.ConsoleShardCount}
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
	Observations *checker.Observations
	Playbacks    []playbackSample
	ClockOffsets []clockOffset
}

func (r *shardResult) merge(other shardResult) {
	r.Observations.Merge(other.Observations)
	r.Playbacks = append(r.Playbacks, other.Playbacks...)
	r.ClockOffsets = append(r.ClockOffsets, other.ClockOffsets...)
}

func (c *Command) newShard(plan *scenario.Plan, target *testCluster, times schedule) *shard {
	cameraShare, clientShare := c.getShares()
	s := &shard{
		clients: clientShare, plan: plan, gateways: target.gateways, consoles: target.consoles, schedule: times,
		logger:   c.logger,
		verifier: simulator.NewVerifier(plan.Scenario.Seed),
	}
	var cameras []scenario.Camera
	for _, index := range cameraShare.listIndexes(len(plan.Cameras)) {
		cameras = append(cameras, plan.Cameras[index])
	}
	config := s.buildObserverConfig(cameras)
	config.Consoles, config.ShardIndex, config.ReadsBackAtEnd = s.consoles, c.ShardIndex, target.isLocal
	if c.ShardCount > 1 {
		config.MaxReadCount = maxReadsPerShard
	}
	config.ConsumerCount = len(clientShare.listIndexes(plan.Scenario.Readers.AlertConsumers))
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

func (s *shard) buildObserverConfig(cameras []scenario.Camera) checker.Config {
	config := checker.Config{
		Gateways: s.gateways, Start: s.schedule.start, ClusterStart: s.schedule.getClusterStart(),
		Duration: s.plan.Scenario.Duration, Retention: s.plan.Scenario.Cluster.Retention, Logger: s.logger,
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

func (s *shard) observeRun(ctx context.Context) (shardResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	s.startReaders(ctx, &readers)
	observations, err := s.observer.Run(ctx)
	cancel()
	readers.Wait()
	return shardResult{Observations: observations, Playbacks: s.playbacks}, err
}
