package hub

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

const (
	// checkpointKind has a cell's name as its key.
	checkpointKind = "cell_checkpoint/1"
	// A checkpoint is saved every minCheckpointInterval after events, or less often so that all cells together stay
	// within maxCheckpointRate a second. Without events it is saved idleCheckpointFactor times less often.
	minCheckpointInterval = 2 * time.Second
	maxCheckpointRate     = 10
	idleCheckpointFactor  = 30
	maxCursorLength       = 16 << 10
)

// checkpoint has the cursors before which every event is stored at its destination.
type checkpoint struct {
	SyncID string `cbor:"SyncID"`
	// ImportCursor is the cell's, and ExportCursor the hub's. Each has passed its cluster's time in the next field.
	ImportCursor    string     `cbor:"ImportCursor,omitempty"`
	ImportedThrough clock.Time `cbor:"ImportedThrough,omitempty"`
	ExportCursor    string     `cbor:"ExportCursor,omitempty"`
	ExportedThrough clock.Time `cbor:"ExportedThrough,omitempty"`
	// The other fields describe the cell to a gateway that starts while it is unreachable.
	CompleteUntil clock.Time `cbor:"CompleteUntil,omitempty"`
	Addresses     []string   `cbor:"Addresses,omitempty"`
	Sites         []string   `cbor:"Sites,omitempty"`
	CameraCount   int        `cbor:"CameraCount,omitempty"`
}

// loadCheckpoint ignores the checkpoint of a cell that was replaced, or that is copied again.
func (s *Service) loadCheckpoint(name string, stored definition) (checkpoint, int64) {
	saved, revision := federation.LoadDocument[checkpoint](s.control, checkpointKind, name)
	if saved.SyncID != stored.SyncID {
		saved = checkpoint{SyncID: stored.SyncID}
	}
	return saved, revision
}

// progress is a link's checkpoint in memory, which outlasts a cut.
type progress struct {
	mutex   sync.Mutex
	current checkpoint
	// revision is that of the document when this gateway last read or wrote it.
	revision  int64
	hasEvents bool // since then
}

// adoptCheckpoint continues from the stored checkpoint, unless that is this gateway's own.
func (l *link) adoptCheckpoint() {
	saved, revision := l.service.loadCheckpoint(l.name, l.definition)
	l.progress.mutex.Lock()
	defer l.progress.mutex.Unlock()
	if revision != l.progress.revision || l.progress.current.SyncID == "" {
		l.progress.current, l.progress.revision = saved, revision
	}
}

func (p *progress) get() checkpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current
}

func (p *progress) advance(hasEvents bool, change func(*checkpoint)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change(&p.current)
	p.hasEvents = p.hasEvents || hasEvents
}

// runCheckpoints ignores failures: an old checkpoint only repeats events.
func (l *link) runCheckpoints(ctx context.Context) {
	getInterval := func() time.Duration {
		return max(minCheckpointInterval, time.Duration(len(l.service.listLinks()))*time.Second/maxCheckpointRate)
	}
	// The random start spreads the writes of cells that connect together.
	for delay, idleCount := rand.N(getInterval()), 0; concurrency.Sleep(ctx, delay); delay = getInterval() {
		if idleCount++; l.saveCheckpoint(ctx, idleCount >= idleCheckpointFactor) {
			idleCount = 0
		}
	}
}

// saveCheckpoint reports whether it has written the checkpoint. Unless isDue, that needs events or another summary.
func (l *link) saveCheckpoint(ctx context.Context, isDue bool) bool {
	summary, p := l.summary.Load(), &l.progress
	sites := summary.sites[:min(len(summary.sites), maxSiteCount)]
	addresses := slices.Sorted(slices.Values(summary.addresses))
	p.mutex.Lock()
	saved := p.current
	isDue = isDue || p.hasEvents || saved.CameraCount != summary.cameraCount || !slices.Equal(saved.Sites, sites) ||
		!slices.Equal(saved.Addresses, addresses)
	p.hasEvents = false
	p.mutex.Unlock()
	if !isDue {
		return false
	}
	saved.Addresses, saved.Sites, saved.CameraCount = addresses, sites, summary.cameraCount
	saved.CompleteUntil = l.checkContact().CompleteUntil
	revision, err := federation.StoreDocument(ctx, l.service.control, checkpointKind, l.name, saved,
		controlclient.AnyRevision, controlclient.Document{Kind: controlclient.CellKind, Key: l.name, Revision: l.revision})
	p.advance(err != nil, func(current *checkpoint) {
		if err == nil {
			current.Addresses, current.Sites, current.CameraCount = saved.Addresses, saved.Sites, saved.CameraCount
			p.revision = revision
		}
	})
	return err == nil
}
