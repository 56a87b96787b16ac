package simulator

import (
	"fmt"
	"sync"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	logPageSize     = 8192
	maxLogPageCount = 256 // about 2 million entries; older pages are dropped
)

// EntryType says which fields of an Entry are set.
type EntryType string

// Entry types.
const (
	// EntryIntrusion is logged when an intrusion is scheduled. Start is its onset: the capture time
	// of the first substream frame that shows it. The substream frames [FirstSequence, EndSequence)
	// and all frames captured in [Start, End) show it.
	EntryIntrusion EntryType = "intrusion"
	// EntryFault is logged for each camera when a fault is injected. Fault lasts for [Start, End),
	// and End is clock.MaxTime if it is permanent. Stream is empty if both streams are affected.
	EntryFault EntryType = "fault"
	// EntrySessionStart is logged at PLAY, at time Start. The session begins with FirstSequence.
	EntrySessionStart EntryType = "session_start"
	// EntrySessionEnd reports that a session lasted for [Start, End) and ended for Reason, with Fault
	// set if that is "fault". Apart from its discards, it wrote the frames
	// [FirstSequence, EndSequence) to its socket.
	EntrySessionEnd EntryType = "session_end"
	// EntryDiscard reports that a session omitted or damaged the frames [FirstSequence, EndSequence),
	// captured in [Start, End). Fault is the cause. If it is empty, the client read too slowly.
	EntryDiscard EntryType = "discard"
	// EntryBehind reports that the simulator itself ran late: work due at Start began at End.
	EntryBehind EntryType = "behind"
)

// Entry is one immutable record of the simulator's log. Times are on the simulator's clock.
type Entry struct {
	Type          EntryType  `json:"type"`
	Camera        string     `json:"camera,omitzero"`
	Stream        Stream     `json:"stream,omitzero"`
	Session       uint64     `json:"session,omitzero"`
	Start         clock.Time `json:"start"`
	End           clock.Time `json:"end,omitzero"`
	FirstSequence uint64     `json:"first_sequence,omitzero"`
	EndSequence   uint64     `json:"end_sequence,omitzero"`
	Fault         FaultKind  `json:"fault,omitzero"`
	Reason        string     `json:"reason,omitzero"`
}

// LogPage is a run of log entries. Entries is read-only.
type LogPage struct {
	Entries []Entry `json:"entries"`
	// NextCursor is the cursor of the entry after the last one in Entries.
	NextCursor uint64 `json:"next_cursor"`
	// HasMore is true when an entry already exists at NextCursor.
	HasMore bool `json:"has_more"`
}

// entryLog is a bounded append-only log. A cursor is the index of an entry.
type entryLog struct {
	mutex       sync.Mutex
	pages       [][]Entry
	firstCursor uint64
	endCursor   uint64
}

func (l *entryLog) appendEntry(entry Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.endCursor%logPageSize == 0 {
		l.pages = append(l.pages, nil)
	}
	if len(l.pages) > maxLogPageCount {
		l.pages[0] = nil
		l.pages = l.pages[1:]
		l.firstCursor += logPageSize
	}
	lastPage := &l.pages[len(l.pages)-1]
	*lastPage = append(*lastPage, entry)
	l.endCursor++
}

func (l *entryLog) getEndCursor() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.endCursor
}

func (l *entryLog) readPage(cursor uint64) (LogPage, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if cursor < l.firstCursor || cursor > l.endCursor {
		return LogPage{},
			fmt.Errorf("cursor is %d: the log holds cursors %d to %d; read it more often, and from 0 after a restart",
				cursor, l.firstCursor, l.endCursor)
	}
	entries := []Entry{}
	if cursor < l.endCursor {
		page := l.pages[(cursor-l.firstCursor)/logPageSize]
		entries = page[cursor%logPageSize : len(page) : len(page)]
	}
	nextCursor := cursor + uint64(len(entries))
	return LogPage{Entries: entries, NextCursor: nextCursor, HasMore: nextCursor < l.endCursor}, nil
}

// ReadLog returns the page of log entries that starts at cursor. The first cursor is 0.
func (s *Simulator) ReadLog(cursor uint64) (LogPage, error) { return s.log.readPage(cursor) }
