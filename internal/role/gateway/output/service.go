// Package output delivers events to webhooks and MQTT brokers, at least once.
//
// An output is a cursor in the event feed, and a queue of the messages that were still undelivered after a
// minute. The event group stores both the events and that queue. One gateway delivers, with a separate
// worker for each output. The others poll it for the cursors and take over when it stops answering, which
// needs no control node. The cursors are also checkpointed in the control state, for the case that every
// gateway restarts.
package output

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/feed"
	"github.com/faircam/faircam/internal/eventlog/publisher"
)

const (
	pollInterval = 250 * time.Millisecond
	// A checkpoint is written every checkpointInterval after deliveries, and otherwise every idleCheckpointInterval.
	checkpointInterval     = 2 * time.Second
	idleCheckpointInterval = time.Minute
)

// Options is what a Service needs from its gateway.
type Options struct {
	eventlog.Environment
	Feed      *feed.Feed
	Events    *eventlog.Client
	Publisher *publisher.Publisher
	// EncodeData returns an event's public JSON as of now.
	EncodeData func(*cluster.Event) ([]byte, error)
	// GetSite returns the site of an event's camera at the time of the event.
	GetSite func(*cluster.Event) string
}

// Service manages the outputs on one gateway.
type Service struct {
	options      Options
	control      *controlclient.Client
	isDelivering atomic.Bool
	// isCutOff is mayHaveSuccessor, except in tests.
	isCutOff func() bool
	// followedName is the gateway that delivered at the last poll. Only Run uses it.
	followedName string

	mutex    sync.Mutex
	progress map[string]progress // by output name
	// ownProgress is the latest of this gateway's workers, and peerProgress the latest of another's. They differ from
	// progress after two gateways have delivered at once.
	ownProgress, peerProgress map[string]progress
	histories                 map[receiverID]*receiverHistory
}

// NewService returns a service that delivers once Run is called.
func NewService(options Options, control *controlclient.Client) *Service {
	s := &Service{options: options, control: control, progress: map[string]progress{}}
	s.ownProgress, s.peerProgress = map[string]progress{}, map[string]progress{}
	s.histories = map[receiverID]*receiverHistory{}
	s.isCutOff = s.mayHaveSuccessor
	getProgressMethod.Handle(options.Server, rpc.FromGateway, s.reportProgress)
	options.Metrics.MustRegister(collector{s})
	return s
}

// Run delivers, whenever no other gateway does, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer s.isDelivering.Store(false)
	defer group.Wait()
	group.Go(func() { s.runCheckpoints(ctx) })
	workers := map[string]*worker{}
	for concurrency.Sleep(ctx, pollInterval) {
		definitions := s.listDefinitions()
		s.mutex.Lock()
		for _, byName := range []map[string]progress{s.progress, s.ownProgress, s.peerProgress} {
			pruneProgress(byName, definitions)
		}
		s.pruneHistories(definitions)
		s.mutex.Unlock()
		s.isDelivering.Store(len(definitions) > 0 && s.shouldDeliver(ctx))
		if !s.isDelivering.Load() {
			definitions = nil
		}
		current := map[string]*worker{}
		for _, stored := range definitions {
			if running := workers[stored.Name]; running != nil && running.revision == stored.revision {
				current[stored.Name] = running
				delete(workers, stored.Name)
				continue
			}
			started := newWorker(ctx, s, stored, s.getProgress(stored))
			current[stored.Name] = started
			group.Go(started.run)
		}
		for _, outdated := range workers {
			outdated.cancel()
		}
		workers = current
	}
}

func (s *Service) canStoreRetries() bool { return s.control.HasClusterVersion(cluster.FormatVersion3) }

// TestOutput sends one message of type test from this gateway, without retries.
func (s *Service) TestOutput(ctx context.Context, name string) error {
	stored, err := s.getDefinition(name)
	if err != nil {
		return err
	}
	outgoing, err := buildMessage(&cluster.Event{Type: "test", ID: rand.Text(), Time: s.options.Clock.Now()}, "",
		[]byte("{}"))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	receiver := newSender(definition{Spec: stored.Spec})
	defer receiver.close()
	return receiver.sendMessage(ctx, outgoing)
}

func (s *Service) copyProgress() map[string]progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.progress)
}

// mergeProgress keeps the newer of the known and the reported progress of an output.
func (s *Service) mergeProgress(name string, reported progress) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if reported.UpdatedAt >= s.progress[name].UpdatedAt {
		s.progress[name] = reported
	}
}

// pruneProgress removes the entries of deleted outputs.
func pruneProgress(byName map[string]progress, definitions []definition) {
	maps.DeleteFunc(byName, func(name string, _ progress) bool {
		return !slices.ContainsFunc(definitions, func(stored definition) bool { return stored.Name == name })
	})
}

// runCheckpoints ignores failures: an old checkpoint only repeats deliveries.
func (s *Service) runCheckpoints(ctx context.Context) {
	saved := map[string]progress{}
	for isRunning := true; isRunning; {
		isRunning = concurrency.Sleep(ctx, checkpointInterval)
		writeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), checkpointInterval)
		definitions := s.listDefinitions()
		pruneProgress(saved, definitions)
		for _, stored := range definitions {
			current, previous := s.getProgress(stored), saved[stored.Name]
			isDue := current.Status != previous.Status || current.UpdatedAt.Sub(previous.UpdatedAt) > idleCheckpointInterval
			if !s.isDelivering.Load() || !isDue {
				continue
			}
			_, err := s.storeDocument(writeContext, progressKind, stored.Name, current, controlclient.AnyRevision)
			if err == nil {
				saved[stored.Name] = current
			}
		}
		cancel()
	}
}
