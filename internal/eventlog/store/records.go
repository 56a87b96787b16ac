package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

// storedRecord is the value of recordTable.
type storedRecord struct {
	eventlog.Record
	// Sequence is the record's position among this store's writes, by which other members copy it. It follows the
	// clock, so that a disk that is rolled back does not reuse it.
	Sequence clock.Time `cbor:"7,keyasint,omitempty"`
}

// isReplayed reports whether the record has an entry in replayTable.
func (s *storedRecord) isReplayed() bool { return s.Event.Type.IsResumable() && s.Position != 0 }

// loadRecord returns nil when key is absent.
func (r *reader) loadRecord(key databaseKey) (*storedRecord, error) {
	var loaded storedRecord
	if exists, err := r.decodeValue(key, &loaded); !exists || err != nil {
		return nil, err
	}
	return &loaded, nil
}

// visitIndexEntries calls visit for each index entry of a record, except its state.
func visitIndexEntries(stored *storedRecord, visit func(key databaseKey, value []byte)) {
	event := &stored.Event
	recordKey, suffix := makeRecordKey(event), makeSuffix(eventlog.GetKey(event))
	visit(makeSequenceKey(stored.Sequence), append(binary.BigEndian.AppendUint64(nil, computeDigest(&stored.Record)),
		recordKey...))
	var labelValue []byte
	if event.Type == cluster.EventGap && event.Gap != nil {
		labelValue = eventlog.PackGap(event.Gap)
	}
	for _, label := range eventlog.ListLabels(event) {
		visit(makeLabelPrefix(event.Type, label).addBytes(suffix), labelValue)
	}
	if event.Type == cluster.EventAlert {
		visit(makeIDPrefix(event.Type, event.ID).addString(event.Camera), recordKey)
	}
	if stored.isReplayed() {
		visit(makeReplayPrefix(stored.Source).addTime(stored.Position), recordKey)
	}
}

func (t *transaction) deleteRecord(stored *storedRecord) {
	t.deleteKey(makeRecordKey(&stored.Event))
	visitIndexEntries(stored, func(key databaseKey, _ []byte) { t.deleteKey(key) })
	if stored.Event.Type == cluster.EventAlert {
		for _, state := range eventlog.AlertStates {
			t.deleteKey(makeStateKey(&stored.Event, state))
		}
	}
}

// findVersion returns the stored record with the identity of event, or nil.
func (t *transaction) findVersion(event *cluster.Event) (*storedRecord, error) {
	if event.Type != cluster.EventAlert {
		return t.loadRecord(makeRecordKey(event))
	}
	recordKey, err := t.loadValue(makeIDPrefix(event.Type, event.ID).addString(event.Camera))
	if recordKey == nil {
		return nil, err
	}
	return t.loadRecord(slices.Clone(recordKey))
}

// compareVersions orders the versions of one event. Every member keeps the lowest, so all converge. Versions differ
// when a request is repeated on another gateway, and when two analyzers of the first release raised one ID.
func compareVersions(a, b *eventlog.Record) int {
	return cmp.Or(cmp.Compare(a.Event.Time, b.Event.Time), cmp.Compare(getVersionRank(a), getVersionRank(b)),
		bytes.Compare(a.Event.Data, b.Event.Data))
}

func getVersionRank(version *eventlog.Record) (rank int) {
	if version.Position == 0 {
		rank += 2
	}
	if version.Event.Alert == nil || version.Event.Alert.SameAs == "" {
		rank++
	}
	return rank
}

// computeDigest identifies a version of an event by what compareVersions reads.
func computeDigest(version *eventlog.Record) uint64 {
	digest := sha256.Sum256(slices.Concat(makeRecordKey(&version.Event), []byte{byte(getVersionRank(version))},
		version.Event.Data))
	return binary.BigEndian.Uint64(digest[:])
}

// commitRecords stores records in one transaction with the writes of prepare.
func (s *Store) commitRecords(records []eventlog.Record, prepare func(*transaction) error) error {
	err := s.database.commit(func(t *transaction) error {
		err := prepare(t)
		for index := 0; index < len(records) && err == nil; index++ {
			err = s.addRecord(t, records[index])
		}
		return err
	})
	for index := 0; index < len(records) && err == nil; index++ {
		s.replication.recentDigests.Add(computeDigest(&records[index]), struct{}{})
	}
	return err
}

// addRecord stores written unless the store has an equal or lower version of it.
func (s *Store) addRecord(t *transaction, written eventlog.Record) error {
	if len(written.Event.Snapshot) > 0 {
		t.setValue(makeSnapshotKey(eventlog.GetKey(&written.Event)), written.Event.Snapshot)
	}
	normalizeRecord(&written)
	existing, err := t.findVersion(&written.Event)
	if err != nil || existing != nil && compareVersions(&existing.Record, &written) <= 0 {
		return err
	}
	if existing != nil {
		t.deleteRecord(existing)
	}
	return s.insertRecord(t, written)
}

func normalizeRecord(written *eventlog.Record) {
	if written.SupersededBy != "" && written.Event.Alert != nil {
		alert := *written.Event.Alert
		alert.SameAs, written.Event.Alert = written.SupersededBy, &alert
	}
	written.Event.Snapshot, written.SupersededBy = nil, ""
}

func (s *Store) insertRecord(t *transaction, written eventlog.Record) error {
	s.lastSequence = max(s.lastSequence+1, s.env.Clock.Now())
	stored := &storedRecord{Record: written, Sequence: s.lastSequence}
	t.oldestTimes.include(&stored.Event)
	if stored.isReplayed() {
		t.newestPositions.include(stored.Source, stored.Position)
	}
	t.encodeValue(makeRecordKey(&stored.Event), stored)
	visitIndexEntries(stored, t.setValue)
	if stored.Event.Type != cluster.EventAlert && stored.Event.Type != cluster.EventAlertUpdate {
		return nil
	}
	return t.updateStates(&stored.Event)
}

// updateStates sets the state labels of the alerts that a new alert or update can affect.
func (t *transaction) updateStates(added *cluster.Event) error {
	updates, err := t.listNearbyEvents(cluster.EventAlertUpdate, added)
	if err != nil {
		return err
	}
	if len(updates) == 0 {
		t.setValue(makeStateKey(added, api.AlertOpen), nil)
		return nil
	}
	alerts, err := t.listNearbyEvents(cluster.EventAlert, added)
	if err != nil {
		return err
	}
	set, err := eventlog.NewAlertSet(alerts, updates)
	if err != nil {
		return err
	}
	for index := range alerts {
		if alert := &alerts[index]; eventlog.GetMatchWindow(added.Time, 1).Contains(alert.Time) {
			t.err = cmp.Or(t.err, t.setState(alert, set.GetState(alert).State))
		}
	}
	return nil
}

func (t *transaction) setState(alert *cluster.Event, current string) error {
	for _, state := range eventlog.AlertStates {
		key := makeStateKey(alert, state)
		existing, err := t.seekKey(key, key.getSuccessor(), false)
		switch {
		case err != nil:
			return err
		case state == current && existing == nil:
			t.setValue(key, nil)
		case state != current && existing != nil:
			t.deleteKey(key)
		}
	}
	return nil
}

func (r *reader) listNearbyEvents(eventType cluster.EventType, event *cluster.Event) ([]cluster.Event, error) {
	var events []cluster.Event
	options := eventlog.ListOptions{
		Type: eventType, Cameras: []string{event.Camera}, Interval: eventlog.GetMatchWindow(event.Time, 2),
	}
	err := r.visitRecords(options, func(found *storedRecord) error {
		events = append(events, found.Event)
		return nil
	})
	return events, err
}
