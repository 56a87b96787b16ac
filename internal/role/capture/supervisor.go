package capture

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
)

const (
	tickInterval = 100 * time.Millisecond
	// shutdownTimeout lets a successor wait for the keyframe of the longest supported GOP.
	shutdownTimeout = maxKeyframeWait + 2*handoverTimeout
)

// supervisor runs one pipeline for each camera that this node owns, stands by for or still writes.
type supervisor struct {
	*services
	writers  *writerMonitor
	finished chan *pipeline

	isStopping         atomic.Bool
	report             atomic.Pointer[cluster.NodeReport]
	ingestRate         rateMeter
	shedder            loadShedder
	analysisLogLimiter rate.Sometimes

	// Only run's goroutine changes the maps.
	mutex     sync.Mutex
	pipelines map[string]*pipeline
	backlogs  map[string]*backlog // those of the pipelines and those that wait for an import
}

func newSupervisor(shared *services, recovered map[string]*backlog) *supervisor {
	shared.clusterTimeAdopted = make(chan struct{})
	s := &supervisor{
		services: shared, writers: &writerMonitor{services: shared},
		analysisLogLimiter: rate.Sometimes{Interval: analysisLogInterval},
		backlogs:           recovered, finished: make(chan *pipeline), pipelines: map[string]*pipeline{},
	}
	shared.encoder.getBacklogAge = s.getBacklogAge
	s.report.Store(&cluster.NodeReport{
		Capture: &cluster.CaptureReport{StartedAt: shared.env.Clock.GetStartTime()},
	})
	return s
}

func (s *supervisor) run(ctx context.Context) {
	s.adoptClusterTime(nil)
	for _, recovered := range s.backlogs {
		s.importer.start(recovered)
	}
	changes := s.control.Subscribe()
	defer changes.Close()
	s.superviseWhile(changes, func() bool { return ctx.Err() == nil })

	s.isStopping.Store(true)
	s.env.SetReady(false)
	if !errors.Is(context.Cause(ctx), node.ErrInterrupted) {
		deadline := time.Now().Add(shutdownTimeout)
		s.superviseWhile(changes, func() bool {
			return time.Now().Before(deadline) && s.shouldDelayStop()
		})
	}
	for _, running := range s.listPipelines() {
		running.stop()
	}
	for range s.listPipelines() {
		s.removePipeline(<-s.finished)
	}
	s.finishImports()
}

// shouldDelayStop is true while another node can take a remaining camera.
func (s *supervisor) shouldDelayStop() bool {
	return len(s.listPipelines()) > 0 && s.control.HasSuccessor()
}

// finishImports first waits for the polls of other owners, because a reply can start an import.
func (s *supervisor) finishImports() {
	s.writers.polls.Wait()
	s.importer.close()
}

func (s *supervisor) superviseWhile(changes *controlclient.Subscription, condition func() bool) {
	ticker := time.NewTimer(tick.GetDelay(tickInterval))
	defer ticker.Stop()
	defer s.gate.open()
	for condition() {
		select {
		case <-changes.Ready():
			for _, id := range changes.TakeChanges().CameraIDs {
				s.reconcileCamera(id)
			}
		case finished := <-s.finished:
			s.removePipeline(finished)
			s.reconcileCamera(finished.id)
		case <-ticker.C:
			ticker.Reset(tick.GetDelay(tickInterval))
			s.handleTick()
		}
	}
}

func (s *supervisor) handleTick() {
	now := s.env.Clock.Now()
	pipelines := s.listPipelines()
	s.supervisePipelines(pipelines, now)
	s.updateReport(pipelines, now)
	s.analysisLogLimiter.Do(func() { s.logUnanalyzedCamera(pipelines, now) })
	s.isDiskSpaceShort.Store(s.control.IsDiskSpaceShort())
	s.sender.SetSlowMachine(s.control.GetSlowMachine())
	s.gate.recordTick()
}

func (s *supervisor) supervisePipelines(pipelines []*pipeline, now clock.Time) {
	s.pauses.recordTick(now)
	s.peers.update(pipelines, s.control.GetMedianLateShare(), now)
	s.adoptClusterTime(pipelines)
	for _, running := range pipelines {
		running.handleTick(now)
	}
	s.mutex.Lock()
	maps.DeleteFunc(s.backlogs, func(id string, b *backlog) bool {
		return s.pipelines[id] == nil && b.findSegment(0, hasState(statePending, stateWriting, stateOffered, statePaged)) == nil
	})
	s.mutex.Unlock()
	if s.control.HasClusterVersion(cluster.FormatVersion3) {
		for _, b := range s.backlogs {
			if b.pageOut() {
				s.importer.start(b)
			}
		}
	}
	s.budget.updateWindow(s.ingestRate.updateRate(s.counters.ingestBytes.Load(), now), now)
	s.writers.pollWriters(pipelines)
}

func (s *supervisor) reconcileCamera(id string) {
	camera, found := s.control.GetCamera(id)
	isAdmitted := found && camera.RemovedAt == 0
	switch running := s.getPipeline(id); {
	case running != nil && isAdmitted:
		running.update(camera)
	case running != nil && found:
		running.stop()
		running.observer.announceRemoval(camera.RemovedAt)
	case running != nil:
		running.leaveView()
	case isAdmitted && isAssignedTo(&camera, s.env.Config.Name) && !s.isStopping.Load():
		b := s.backlogs[id]
		if b == nil {
			b = newBacklog(id, s.spool, &s.budget)
		}
		started := startPipeline(s.services, camera, b, s.finished)
		s.mutex.Lock()
		s.pipelines[id], s.backlogs[id] = started, b
		s.mutex.Unlock()
	}
}

func (s *supervisor) removePipeline(finished *pipeline) {
	s.mutex.Lock()
	delete(s.pipelines, finished.id)
	s.mutex.Unlock()
	s.importer.offerUntil(finished.backlog, math.MaxUint64)
}

func (s *supervisor) getPipeline(id string) *pipeline {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pipelines[id]
}

func (s *supervisor) getBacklogAge(id string) time.Duration {
	running := s.getPipeline(id)
	if running == nil {
		return 0
	}
	if _, isOverRate := running.intake.contract.getState(); isOverRate {
		return 0
	}
	if !running.assignment.isAssigned() { // No other node has this video, whereas candidates have that of the other late cameras.
		return maxCatchUpWeight * catchUpAge
	}
	return running.local.getRecordNodeWait(s.env.Clock.Now())
}

func (s *supervisor) listPipelines() []*pipeline {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(make([]*pipeline, 0, len(s.pipelines)), maps.Values(s.pipelines))
}
