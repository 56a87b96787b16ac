package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	replayPageSize = 256
	// maxPageBytes bounds one response, whatever its limit.
	maxPageBytes = 32 * eventlog.MaxBatchSize
)

// suffixRange is the suffixes in [lower, upper) that a query has yet to read.
type suffixRange struct {
	lower, upper databaseKey
	descending   bool
}

func newSuffixRange(options eventlog.ListOptions) suffixRange {
	remaining := suffixRange{
		lower:      databaseKey{}.addTime(options.Interval.Start),
		upper:      databaseKey{}.addTime(cmp.Or(options.Interval.End, clock.MaxTime)),
		descending: options.Descending,
	}
	if options.After != nil {
		remaining.skipPast(makeSuffix(*options.After))
	}
	return remaining
}

// skipTo excludes the suffixes that come before suffix in the query's order.
func (r *suffixRange) skipTo(suffix databaseKey) {
	if r.descending {
		r.narrow(r.lower, suffix.getSuccessor())
	} else {
		r.narrow(suffix, r.upper)
	}
}

// skipPast also excludes suffix.
func (r *suffixRange) skipPast(suffix databaseKey) {
	if r.descending {
		r.narrow(r.lower, suffix)
	} else {
		r.narrow(suffix.getSuccessor(), r.upper)
	}
}

func (r *suffixRange) narrow(lower, upper databaseKey) {
	if bytes.Compare(lower, r.lower) > 0 {
		r.lower = lower
	}
	if bytes.Compare(upper, r.upper) < 0 {
		r.upper = upper
	}
}

func (r *suffixRange) contains(suffix databaseKey) bool {
	return bytes.Compare(r.lower, suffix) <= 0 && bytes.Compare(suffix, r.upper) < 0
}

// labelCursor reads the index of one label, within one window if that is set.
type labelCursor struct {
	prefix databaseKey
	window *clock.Interval
	head   databaseKey // the suffix that it found last
}

// labelUnion has cursors that are sorted by head in the query's order, after those that have not read yet.
type labelUnion []*labelCursor

// findFirst returns the first suffix in remaining that has one of the labels, or nil.
func (u *labelUnion) findFirst(r *reader, remaining suffixRange) (databaseKey, error) {
	for len(*u) > 0 {
		cursor, others := (*u)[0], (*u)[1:]
		if cursor.head != nil && remaining.contains(cursor.head) {
			return cursor.head, nil
		}
		bounds := remaining
		if cursor.window != nil {
			bounds.narrow(databaseKey{}.addTime(cursor.window.Start), databaseKey{}.addTime(cursor.window.End))
		}
		key, err := r.seekSuffix(cursor.prefix, bounds)
		if err != nil {
			return nil, err
		}
		if key == nil {
			*u = others
			continue
		}
		cursor.head = key[len(cursor.prefix):]
		index, _ := slices.BinarySearchFunc(others, cursor.head, func(other *labelCursor, head databaseKey) int {
			if other.head != nil && remaining.descending {
				return bytes.Compare(head, other.head)
			}
			return bytes.Compare(other.head, head)
		})
		copy(*u, others[:index])
		(*u)[index] = cursor
	}
	return nil, nil
}

// seekSuffix returns the first key under prefix in the order of bounds, or nil. It changes the iterator's bounds only
// for another prefix or end, so consecutive seeks continue from the current position.
func (r *reader) seekSuffix(prefix databaseKey, bounds suffixRange) (databaseKey, error) {
	iterator, err := r.getIterator(prefix[0])
	if err != nil || bytes.Compare(bounds.lower, bounds.upper) >= 0 {
		return nil, err
	}
	lower, upper := prefix.addBytes(bounds.lower), prefix.addBytes(bounds.upper)
	var found bool
	if bounds.descending {
		iterator.SetBounds(lower, prefix.getPrefixEnd())
		found = iterator.SeekLT(upper)
	} else {
		iterator.SetBounds(prefix, upper)
		found = iterator.SeekGE(lower)
	}
	if !found {
		return nil, iterator.Error()
	}
	return slices.Clone(iterator.Key()), nil
}

func buildUnions(options eventlog.ListOptions) (unions []labelUnion) {
	var cameras labelUnion
	for _, camera := range options.Cameras {
		prefix := makeLabelPrefix(options.Type, eventlog.MakeLabel(eventlog.CameraField, camera))
		windows, hasWindows := options.CameraWindows[camera]
		if !hasWindows {
			cameras = append(cameras, &labelCursor{prefix: prefix})
		}
		for index := range windows {
			cameras = append(cameras, &labelCursor{prefix: prefix, window: &windows[index]})
		}
	}
	if len(options.Cameras) > 0 {
		unions = append(unions, cameras)
	}
	for _, labels := range options.Labels {
		var union labelUnion
		for _, label := range labels {
			union = append(union, &labelCursor{prefix: makeLabelPrefix(options.Type, label)})
		}
		unions = append(unions, union)
	}
	return unions
}

// visitRecords visits the records that options selects, in order and without its limit, until visit returns an error.
// It intersects the labels by seeking each to the others' position, so a query costs at most one seek for each label
// list and each entry of its rarest list.
func (r *reader) visitRecords(options eventlog.ListOptions, visit func(*storedRecord) error) error {
	options.Interval.Start = max(options.Interval.Start, r.oldestTimes.get(options.Type))
	prefix, remaining, unions := makeRecordPrefix(options.Type), newSuffixRange(options), buildUnions(options)
	if len(unions) == 0 {
		return r.scanRange(prefix.addBytes(remaining.lower), prefix.addBytes(remaining.upper), options.Descending,
			func(_, value []byte) error {
				var decoded storedRecord
				if err := valueDecoder.Unmarshal(value, &decoded); err != nil {
					return err
				}
				return visit(&decoded)
			})
	}
	var candidate databaseKey
	for index, matchCount := 0, 0; ; index = (index + 1) % len(unions) {
		suffix, err := unions[index].findFirst(r, remaining)
		if suffix == nil {
			return err
		}
		if !bytes.Equal(suffix, candidate) {
			candidate, matchCount = suffix, 0
			remaining.skipTo(suffix)
		}
		if matchCount++; matchCount < len(unions) {
			continue
		}
		remaining.skipPast(candidate)
		found, err := r.loadRecord(prefix.addBytes(candidate))
		if found != nil {
			err = visit(found)
		}
		if errors.Is(err, errStopScan) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (r *reader) listRecords(request eventlog.ListRequest) (response eventlog.ReadResponse, err error) {
	if request.HasPackedReply() {
		return r.listPackedGaps(request.ListOptions)
	}
	size := 0
	err = r.visitRecords(request.ListOptions, func(found *storedRecord) error {
		if response.More = len(response.Records) == request.GetLimit() || size > maxPageBytes; response.More {
			return errStopScan
		}
		response.Records, size = append(response.Records, found.Record), size+found.EstimateSize()
		return nil
	})
	return response, err
}

func (r *reader) findAlert(request eventlog.GetRequest) (response eventlog.ReadResponse, err error) {
	prefix := makeIDPrefix(request.Type, request.ID)
	err = r.scanRange(prefix, prefix.getPrefixEnd(), false, func(_, recordKey []byte) error {
		found, err := r.loadRecord(recordKey)
		if found == nil || found.Event.ID != request.ID {
			return err
		}
		response.Records = []eventlog.Record{found.Record}
		return errStopScan
	})
	return response, err
}

// findSnapshot also tries the store's own version of the alert, since two analyzers of the first release can store one
// ID with different times.
func (r *reader) findSnapshot(alert eventlog.Key) (response eventlog.ReadResponse, err error) {
	snapshot, err := r.loadValue(makeSnapshotKey(alert))
	if snapshot == nil && err == nil {
		var recordKey []byte
		if recordKey,
			err = r.loadValue(makeIDPrefix(cluster.EventAlert, alert.ID).addString(alert.Camera)); recordKey != nil {
			snapshot, err = r.loadValue(databaseKey{snapshotTable}.addBytes(recordKey))
		}
	}
	if snapshot != nil {
		response.Records = []eventlog.Record{makeSnapshotRecord(alert, snapshot)}
	}
	return response, err
}

func makeSnapshotRecord(alert eventlog.Key, snapshot []byte) eventlog.Record {
	return eventlog.Record{Event: cluster.Event{
		Type: cluster.EventAlert, ID: alert.ID, Camera: alert.Camera, Time: alert.Time, Snapshot: slices.Clone(snapshot),
	}}
}

// replayRecords returns the first replayPageSize records in position order. It decodes only those.
func (r *reader) replayRecords(request eventlog.ReplayRequest) (response eventlog.ReadResponse, err error) {
	type entry struct {
		position  clock.Time
		recordKey databaseKey
	}
	var entries []entry
	for _, source := range r.newestPositions.listSources(&request) {
		positions, pageStart := request.GetRange(source), request.LastPosition
		if source > request.LastSource {
			pageStart--
		}
		if len(entries) > replayPageSize {
			positions.Through = min(positions.Through, entries[replayPageSize].position)
		}
		if request.Selection != nil {
			positions.Through = min(positions.Through, request.Selection.Through)
		}
		prefix, previousCount := makeReplayPrefix(source), len(entries)
		lower, upper := prefix.addTime(max(positions.After, pageStart)), prefix.addTime(positions.Through)
		err := r.scanRange(lower.getSuccessor(), upper.getSuccessor(), false, func(key, recordKey []byte) error {
			if request.Selection != nil && !isSelected(request.Selection, recordKey) {
				return nil
			}
			entries = append(entries, entry{decodeTime(key[len(prefix):]), slices.Clone(recordKey)})
			if len(entries)-previousCount > replayPageSize {
				return errStopScan
			}
			return nil
		})
		if err != nil {
			return response, err
		}
		// The sources are sorted, so a stable sort gives the order of eventlog.ComparePositions.
		slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.position, b.position) })
		entries = entries[:min(len(entries), replayPageSize+1)]
	}
	response.More = len(entries) > replayPageSize
	for _, selected := range entries[:min(len(entries), replayPageSize)] {
		found, err := r.loadRecord(selected.recordKey)
		if err != nil {
			return response, err
		} else if found != nil {
			response.Records = append(response.Records, found.Record)
		}
	}
	return response, nil
}

func isSelected(selection *eventlog.ReplaySelection, recordKey []byte) bool {
	eventType, suffix, _ := bytes.Cut(recordKey[1:], []byte{0})
	return slices.ContainsFunc(selection.Types, func(selected cluster.EventType) bool { return string(selected) == string(eventType) }) &&
		strings.HasPrefix(string(suffix[encodedTimeSize:]), selection.CameraPrefix)
}
