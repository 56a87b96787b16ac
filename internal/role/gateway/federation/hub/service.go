// Package hub joins cells into one feed, alert list and API. It calls the protocol in package federation.
//
// Every gateway has a link to every cell, and publishes the events of the link's live stream at once. For each cell one
// gateway, the synchronizer, also follows the durable stream from a checkpoint, and sends the hub's alert updates back.
// Events are a grow-only set, so two synchronizers at once, or an old checkpoint, only repeat events.
package hub

import (
	"context"
	"crypto/ed25519"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog/feed"
	"github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

const (
	// superviseInterval is how often links are checked for lost contact and for a change of synchronizer.
	superviseInterval = 250 * time.Millisecond
	// maxConcurrentReplays bounds the exports that read the hub's stored events at once, as after a restart.
	maxConcurrentReplays = 4
	// backlogBurstDuration lets a backlog keep its rate although timers are late and it waits for each batch's writes.
	backlogBurstDuration = 100 * time.Millisecond
	// auditRate bounds the audit entries a second of all cells. They cost only a write, since no consumer gets them.
	auditRate, auditBurst = 2000, 200
)

// Options is what a Service needs from its gateway.
type Options struct {
	Env       *node.Env
	Control   *controlclient.Client
	Feed      *feed.Feed
	Publisher *publisher.Publisher
	Auth      *auth.Service
	// BacklogRate bounds the events a second, of all cells together, that the live streams have not delivered.
	BacklogRate float64
}

// Service is one gateway's part of a hub. Without cells it only watches the view.
type Service struct {
	env       *node.Env
	control   *controlclient.Client
	feed      *feed.Feed
	publisher *publisher.Publisher
	auth      *auth.Service
	metrics   metrics
	// backlogLimiter serves its callers in turn, and each cell waits for one event at a time.
	backlogLimiter *rate.Limiter
	auditLimiter   *rate.Limiter
	replaySlots    *semaphore.Weighted
	peers          peerReports
	// lifetime ends with Run, which then waits for tasks.
	lifetime context.Context
	stop     context.CancelFunc
	tasks    sync.WaitGroup

	userMutex sync.Mutex
	users     userIndex

	// updateMutex serializes the replacements of links, and the end of lifetime.
	updateMutex sync.Mutex
	links       atomic.Pointer[linkSet]
	// incomplete has the links that were not connected and caught up at the latest supervision.
	incomplete atomic.Pointer[[]*link]
}

// linkSet is immutable.
type linkSet struct {
	byName map[string]*link
	// ordered is in the order of the cells' camera IDs.
	ordered []*link
}

// NewService returns a service that has a link to each cell in the view. The caller must call Run.
func NewService(options Options) *Service {
	s := &Service{
		env: options.Env, control: options.Control, feed: options.Feed, publisher: options.Publisher, auth: options.Auth,
		backlogLimiter: rate.NewLimiter(rate.Limit(options.BacklogRate), 1+int(options.BacklogRate*backlogBurstDuration.Seconds())),
		auditLimiter:   rate.NewLimiter(auditRate, auditBurst),
		replaySlots:    semaphore.NewWeighted(maxConcurrentReplays),
	}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.links.Store(&linkSet{})
	s.registerMetrics()
	getLinksMethod.Handle(s.env.Server, rpc.FromGateway, s.reportLinks)
	s.updateLinks()
	s.incomplete.Store(new(s.listLinks()))
	return s
}

// Run maintains the links until ctx ends.
func (s *Service) Run(ctx context.Context) {
	subscription := s.control.Subscribe()
	defer subscription.Close()
	s.tasks.Go(s.runPeerPolls)
	for ticks := time.Tick(superviseInterval); ; {
		select {
		case <-ticks:
			if subscription.TakeChanges().Documents {
				s.updateLinks()
			}
			s.superviseLinks()
		case <-ctx.Done():
			s.updateMutex.Lock()
			s.stop()
			s.updateMutex.Unlock()
			s.tasks.Wait()
			return
		}
	}
}

// updateLinks gives each definition in the view a running link.
func (s *Service) updateLinks() {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	if s.lifetime.Err() != nil {
		return
	}
	previous, current := s.links.Load().byName, map[string]*link{}
	for _, document := range s.control.ListDocuments(controlclient.CellKind) {
		if running := previous[document.Key]; running != nil && running.revision == document.Revision {
			current[document.Key] = running
		} else if stored, revision := federation.LoadDocument[definition](s.control, document.Kind, document.Key); revision != 0 {
			current[document.Key] = s.startLink(document.Key, stored, revision, running)
		}
	}
	for name, running := range previous {
		if current[name] != running {
			running.stop()
		}
	}
	if !maps.Equal(previous, current) {
		s.links.Store(&linkSet{byName: current, ordered: slices.SortedFunc(maps.Values(current), func(a, b *link) int {
			return CompareCellNames(a.name, b.name)
		})})
	}
}

// CompareCellNames orders cells like the IDs of their cameras, in which "a-b." precedes "a.".
func CompareCellNames(a, b string) int { return strings.Compare(a+".", b+".") }

func (s *Service) listLinks() []*link { return s.links.Load().ordered }

func (s *Service) getLink(name string) *link { return s.links.Load().byName[name] }

func (s *Service) superviseLinks() {
	links, peers := s.listLinks(), s.peers.listCurrent()
	hearsCell, incomplete := false, []*link(nil)
	for _, cell := range links {
		own := cell.checkContact()
		cell.setSynchronizing(shouldSynchronize(s.env.Config.Name, own, peers, cell.name))
		hearsCell = hearsCell || own.IsConnected
		if cell.describe(peers).State != api.CellConnected {
			incomplete = append(incomplete, cell)
		}
	}
	s.incomplete.Store(&incomplete)
	// With a leader, the gateways that do not answer are down, and no consumer has a better one.
	s.feed.SetRemoteIsolation(len(links) > 0 && !hearsCell && len(peers) == 0 && !s.control.IsConnected())
}

// HasCells reports whether the cluster is a hub.
func (s *Service) HasCells() bool { return len(s.listLinks()) > 0 }

// HasCell reports whether the named cell is enrolled.
func (s *Service) HasCell(name string) bool { return s.getLink(name) != nil }

// FindCell returns the name of the enrolled cell to which a camera ID belongs, or "".
func (s *Service) FindCell(cameraID string) string {
	if name := cluster.GetCellPrefix(cameraID); s.HasCell(name) {
		return name
	}
	return ""
}

// GetCamera returns what this gateway last heard about a camera of a cell.
func (s *Service) GetCamera(id string) (camera federation.Camera, found bool) {
	if cell := s.getLink(cluster.GetCellPrefix(id)); cell != nil {
		camera, found = cell.summary.Load().cameras[id]
	}
	return camera, found
}

// GetEvidenceKey returns the key that the named cell had at its enrollment, or nil.
func (s *Service) GetEvidenceKey(name string) ed25519.PublicKey {
	if cell := s.getLink(name); cell != nil {
		return cell.definition.EvidenceKey
	}
	return nil
}
