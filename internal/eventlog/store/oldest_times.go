package store

import (
	"sync"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// oldestTimes has, for each type, a time before which there is no record. A query starts there, and so does not step
// over the deletion markers of expired events. Only transactions change it.
type oldestTimes struct{ byType sync.Map }

func (o *oldestTimes) get(eventType cluster.EventType) clock.Time {
	value, _ := o.byType.Load(eventType)
	oldest, _ := value.(clock.Time)
	return oldest
}

func (o *oldestTimes) include(event *cluster.Event) {
	if event.Time < o.get(event.Type) {
		o.byType.Store(event.Type, event.Time)
	}
}

// advanceOldestTime is called after the transaction has deleted records of eventType.
func (t *transaction) advanceOldestTime(eventType cluster.EventType) error {
	prefix := makeRecordPrefix(eventType)
	key, err := t.seekKey(prefix.addTime(t.oldestTimes.get(eventType)), prefix.getPrefixEnd(), false)
	if key != nil {
		t.oldestTimes.byType.Store(eventType, decodeTime(key[len(prefix):]))
	}
	return err
}
