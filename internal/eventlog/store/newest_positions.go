package store

import (
	"bytes"
	"slices"
	"sync"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/eventlog"
)

// newestPositions has, for each source in replayTable, a position after which it has no record. Every gateway polls for
// the events of silent sources, and a poll that finds none then reads no key (journal/event-group-load.md).
type newestPositions struct {
	mutex    sync.RWMutex
	bySource map[string]clock.Time
}

// include must be called before the record becomes visible.
func (n *newestPositions) include(source string, position clock.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.bySource == nil {
		n.bySource = map[string]clock.Time{}
	}
	n.bySource[source] = max(n.bySource[source], position)
}

// listSources returns, in order, the sources that can have a record in their range of request.
func (n *newestPositions) listSources(request *eventlog.ReplayRequest) (sources []string) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for source, newest := range n.bySource {
		if positions := request.GetRange(source); positions.After < min(positions.Through, newest) {
			sources = append(sources, source)
		}
	}
	slices.Sort(sources)
	return sources
}

// loadNewestPositions takes one seek for each source.
func (r *reader) loadNewestPositions() error {
	for upper := (databaseKey{replayTable + 1}); ; {
		key, err := r.seekKey(databaseKey{replayTable}, upper, true)
		if key == nil {
			return err
		}
		source, position, _ := bytes.Cut(key[1:], []byte{0})
		r.newestPositions.include(string(source), decodeTime(position))
		upper = makeReplayPrefix(string(source))
	}
}
