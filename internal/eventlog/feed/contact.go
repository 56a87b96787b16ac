package feed

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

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
