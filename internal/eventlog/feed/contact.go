package feed

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// FindAlert returns a recently received alert, which need not be stored yet. Without one, silentSource names a capture
// node that may have delivered it to other gateways only, if there is such a node.
func (f *Feed) FindAlert(id string) (alert *cluster.Event, silentSource string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, recent := range slices.Backward(f.recent) {
		if event := &recent.record.Event; event.Alert != nil && event.ID == id {
			return event, ""
		}
	}
	for name, source := range f.sources {
		if source.listed && source.node.Role == cluster.RoleCapture && source.isSilent(time.Now()) {
			silentSource = max(silentSource, name)
		}
	}
	return nil, silentSource
}

// GetLastContact returns when the feed last heard from any capture node, or zero.
func (f *Feed) GetLastContact() (latest clock.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, source := range f.sources {
		if source.node.Role == cluster.RoleCapture && !source.receivedAt.IsZero() {
			latest = max(latest, f.env.Clock.Now().Add(-time.Since(source.receivedAt)))
		}
	}
	return latest
}

// IsSilent reports whether the feed follows the node with the given name, and does not hear it.
func (f *Feed) IsSilent(name string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	source := f.sources[name]
	return source != nil && source.listed && source.isSilent(time.Now())
}
