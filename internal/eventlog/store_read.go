package eventlog

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const replayPageSize = 256

// recordDecoder accepts invalid UTF-8, which a gap message can quote from a camera. The options are
// constant and valid, so DecMode cannot fail.
var recordDecoder, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

func handleRead[Request any](s *Store, method rpc.Method[Request, readResponse],
	read func(Request) (readResponse, error)) {
	method.Handle(s.env.Server, rpc.FromCapture.Or(rpc.FromRecord).Or(rpc.FromGateway),
		func(_ context.Context, request Request) (response readResponse, err error) {
			restoring := s.restoring.Load()
			err = s.database.runOperation(func() error {
				response, err = read(request)
				return err
			})
			response.Restoring = restoring
			return response, err
		})
}

// pageBuilder keeps the first records of several sorted ranges.
type pageBuilder struct {
	readResponse
	limit   int
	compare func(a, b record) int
	// indexPrefix, if set, limits the ranges to the keys that also exist under it.
	indexPrefix databaseKey
	cameras     []string // sorted; empty keeps all
}

// addRange reads a range only as far as its records can enter the page.
func (b *pageBuilder) addRange(database *database, lower, upper databaseKey, descending bool) error {
	previousCount := len(b.Records)
	err := database.scanRange(b.indexPrefix.addBytes(lower), b.indexPrefix.addBytes(upper), descending,
		func(key, value []byte) (err error) {
			if b.indexPrefix != nil {
				if value, err = database.getValue(key[len(b.indexPrefix):]); value == nil {
					return err // nil if the event has expired during the scan
				}
			}
			var decoded record
			if err := recordDecoder.Unmarshal(value, &decoded); err != nil {
				return err
			}
			if _, isListed := slices.BinarySearch(b.cameras, decoded.Event.Camera); !isListed && len(b.cameras) > 0 {
				return nil
			}
			if len(b.Records)-previousCount == b.limit || previousCount == b.limit &&
				b.compare(decoded, b.Records[b.limit-1]) > 0 {
				b.More = true
				return errStopScan
			}
			b.Records = append(b.Records, decoded)
			return nil
		})
	if previousCount > 0 && len(b.Records) > previousCount {
		slices.SortFunc(b.Records, b.compare)
	}
	if len(b.Records) > b.limit {
		b.Records, b.More = b.Records[:b.limit], true
	}
	return err
}

func (s *Store) listRecords(options ListOptions) (readResponse, error) {
	cameras := slices.Compact(slices.Sorted(slices.Values(options.Cameras)))
	page := pageBuilder{limit: options.getLimit(), compare: options.compareRecords}
	prefixes, windows := []databaseKey{makeTimePrefix(options.Type)}, []clock.Interval{options.Interval}
	if len(options.Windows) > 0 { // one seek for each window, and not for each camera in each window
		windows, page.cameras = options.Windows, cameras
	} else if len(cameras) > 0 {
		prefixes = nil
		for _, camera := range cameras {
			prefixes = append(prefixes, makeCameraPrefix(options.Type, camera))
		}
	}
	if options.StateIndex != "" {
		page.indexPrefix = makeStatePrefix(options.StateIndex)
	}
	for _, options.Interval = range windows {
		lower, upper := options.getBounds()
		for _, prefix := range prefixes {
			if err := page.addRange(s.database, prefix.addBytes(lower), prefix.addBytes(upper), options.Descending); err != nil {
				return readResponse{}, err
			}
		}
	}
	return page.readResponse, nil
}

// getBounds returns the range of key suffixes that Interval and After select.
func (o ListOptions) getBounds() (lower, upper databaseKey) {
	lower, upper = lower.addTime(o.Interval.Start), upper.addTime(cmp.Or(o.Interval.End, clock.MaxTime))
	if o.After == nil {
		return lower, upper
	}
	after := databaseKey{}.addKey(*o.After)
	if o.Descending && bytes.Compare(after, upper) < 0 {
		upper = after
	} else if !o.Descending && bytes.Compare(after, lower) >= 0 {
		lower = after.getSuccessor()
	}
	return lower, upper
}

func (s *Store) findRecord(request getRequest) (response readResponse, err error) {
	prefix := makeIDPrefix(request.Type, request.ID)
	err = s.database.scanRange(prefix, prefix.getPrefixEnd(), false, func(_, timeKey []byte) error {
		found, err := loadRecord(s.database.getValue, timeKey, request.WithSnapshot)
		if found == nil || found.Event.ID != request.ID || request.WithSnapshot && found.Event.Snapshot == nil {
			return err
		}
		response.Records = []record{*found}
		return errStopScan
	})
	return response, err
}

// loadRecord returns nil when the event has expired.
func loadRecord(getValue valueReader, timeKey databaseKey, withSnapshot bool) (*record, error) {
	value, err := getValue(timeKey)
	if value == nil {
		return nil, err
	}
	var loaded record
	if err = recordDecoder.Unmarshal(value, &loaded); err == nil && withSnapshot && loaded.Event.Alert != nil {
		loaded.Event.Snapshot, err = getValue(makeSnapshotKey(timeKey))
	}
	if err != nil {
		return nil, err
	}
	return &loaded, nil
}

func (s *Store) replayRecords(request replayRequest) (readResponse, error) {
	sources, err := s.database.listNames(databaseKey{sourceTable})
	if err != nil {
		return readResponse{}, err
	}
	page := pageBuilder{limit: replayPageSize, compare: comparePositions}
	for _, source := range sources {
		positions, listed := request.Sources[source]
		if !listed {
			positions = request.Others
		}
		pageStart := request.LastPosition
		if source > request.LastSource {
			pageStart--
		}
		prefix := makeSourcePrefix(source)
		lower, upper := prefix.addTime(max(positions.After, pageStart)), prefix.addTime(positions.Through)
		if err := page.addRange(s.database, lower.getSuccessor(), upper.getSuccessor(), false); err != nil {
			return readResponse{}, err
		}
	}
	return page.readResponse, nil
}
