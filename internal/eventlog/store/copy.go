package store

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	copyPageSize      = 1024
	recentDigestCount = 64 * copyPageSize
	digestSize        = 8
)

// A member lists the digests of another's writes in their order, and fetches the records that it may lack.
const (
	listWritesMethod  rpc.Method[listWritesRequest, listWritesResponse] = "eventlog.v1/ListWrites"
	fetchWritesMethod rpc.Method[[]clock.Time, eventlog.ReadResponse]   = "eventlog.v1/FetchWrites"
)

// copyCursor is a position in another store's writes.
type copyCursor struct {
	DatabaseID string     `cbor:"1,keyasint"`
	Sequence   clock.Time `cbor:"2,keyasint"`
}

type listWritesRequest struct {
	// GroupVersion is adopted durably before the read, so the callee accepts no later write of an older version.
	GroupVersion int64      `cbor:"1,keyasint"`
	After        copyCursor `cbor:"2,keyasint"`
}

type listWritesResponse struct {
	Sequences []clock.Time `cbor:"1,keyasint"`
	Digests   []uint64     `cbor:"2,keyasint"`
	Last      copyCursor   `cbor:"3,keyasint"`
	More      bool         `cbor:"4,keyasint"`
	Restoring bool         `cbor:"5,keyasint"` // as in eventlog.ReadResponse
}

// copyPage stores the next page of peer's records, and the position after it.
func (s *Store) copyPage(ctx context.Context, client *rpc.Client, groupVersion int64,
	peer cluster.EventMember) (page listWritesResponse, err error) {
	request := listWritesRequest{GroupVersion: groupVersion}
	err = s.database.read(func(r *reader) error {
		_, err := r.decodeValue(makePeerKey(peer.Name), &request.After)
		return err
	})
	if err != nil {
		return page, err
	}
	callContext, cancel := context.WithTimeout(ctx, eventlog.WriteTimeout)
	page, err = listWritesMethod.Call(callContext, client, peer.Address, request)
	if cancel(); err != nil || len(page.Sequences) == 0 {
		return page, err
	}
	s.replication.pageMutex.Lock()
	defer s.replication.pageMutex.Unlock()
	records, err := s.fetchUnknownRecords(ctx, client, peer.Address, &page)
	if err != nil {
		return page, err
	}
	start := time.Now()
	err = s.commitRecords(records, func(t *transaction) error {
		t.encodeValue(makePeerKey(peer.Name), page.Last)
		return nil
	})
	if page.More && len(records) > 0 { // A long copy leaves the write mutex free for half of the time.
		concurrency.Sleep(ctx, min(time.Since(start), copyInterval))
	}
	return page, err
}

// fetchUnknownRecords sets page.More if the peer has replaced one of the records by a later write.
func (s *Store) fetchUnknownRecords(ctx context.Context, client *rpc.Client, address string,
	page *listWritesResponse) ([]eventlog.Record, error) {
	var sequences []clock.Time
	for index, digest := range page.Digests[:min(len(page.Digests), len(page.Sequences))] {
		if !s.replication.recentDigests.Contains(digest) {
			sequences = append(sequences, page.Sequences[index])
		}
	}
	if len(sequences) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, eventlog.ReadTimeout)
	defer cancel()
	response, err := fetchWritesMethod.Call(ctx, client, address, sequences)
	page.More = page.More || len(response.Records) < len(sequences)
	return response.Records, err
}

func (s *Store) handleListWrites(ctx context.Context, request listWritesRequest) (page listWritesResponse, err error) {
	if err := s.checkOpen(); err != nil {
		return page, err
	}
	// The commit also waits for the writes of an older version that are being applied.
	if request.GroupVersion > s.replication.fencedVersion.Load() {
		if err := s.WriteRecords(request.GroupVersion, nil); err != nil {
			return page, err
		}
		s.replication.fencedVersion.Store(request.GroupVersion)
	}
	page.Last = copyCursor{DatabaseID: s.replication.getMembership().DatabaseID}
	if request.After.DatabaseID == page.Last.DatabaseID {
		page.Last = request.After
	}
	response, err := readEvents(ctx, s, request.GroupVersion, &page, (*reader).listWrites)
	page.Restoring = response.Restoring
	return page, err
}

// listWrites fills page with the writes after page.Last.
func (r *reader) listWrites(page *listWritesResponse) (eventlog.ReadResponse, error) {
	lower, upper := makeSequenceKey(page.Last.Sequence+1), databaseKey{sequenceTable + 1}
	return eventlog.ReadResponse{}, r.scanRange(lower, upper, false, func(key, value []byte) error {
		if page.More = len(page.Sequences) == copyPageSize; page.More {
			return errStopScan
		}
		page.Last.Sequence = decodeTime(key[1:])
		page.Sequences = append(page.Sequences, page.Last.Sequence)
		page.Digests = append(page.Digests, binary.BigEndian.Uint64(value))
		return nil
	})
}

func (s *Store) handleFetchWrites(ctx context.Context, sequences []clock.Time) (eventlog.ReadResponse, error) {
	return readEvents(ctx, s, math.MaxInt64, sequences[:min(len(sequences), copyPageSize)], (*reader).loadWrites)
}

func (r *reader) loadWrites(sequences []clock.Time) (response eventlog.ReadResponse, err error) {
	for _, sequence := range sequences {
		var found *storedRecord
		value, err := r.loadValue(makeSequenceKey(sequence))
		if value != nil {
			found, err = r.loadRecord(slices.Clone(value[digestSize:]))
		}
		if err != nil {
			return response, err
		} else if found != nil {
			response.Records = append(response.Records, found.Record)
		}
	}
	return response, nil
}
