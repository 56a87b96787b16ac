// Package videologtest provides in-memory models of a record node's store and of the control
// state, for the deterministic simulation and for tests of replication over real connections.
package videologtest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/segment"
)

// BuildSegment returns a plaintext segment with one keyframe, whose single NAL unit is payload.
func BuildSegment(camera string, interval clock.Interval, payload []byte) segment.Segment {
	var builder segment.Builder
	builder.AddFrame(media.Frame{
		Time: interval.Start, Keyframe: true, Parameters: &media.Parameters{}, Data: media.AppendNALUnit(nil, payload),
	})
	return builder.Finish(camera, interval)
}

type logKey struct {
	camera string
	epoch  uint32
}

type storedSegment struct {
	segment.Header
	body []byte
}

// Store implements the queries of protocol.Store. Its user adds an Append that calls Insert.
// The zero value is empty and ready.
type Store struct {
	mutex         sync.Mutex
	logs          map[logKey][]storedSegment
	lastDeletions map[string]segment.Run
	expiredRuns   map[logKey]segment.Run
}

func findSequence(log []storedSegment, sequence uint64) (int, bool) {
	return slices.BinarySearchFunc(log, sequence, func(s storedSegment, sequence uint64) int {
		return cmp.Compare(s.Sequence, sequence)
	})
}

// Insert makes s visible and releases its body.
func (m *Store) Insert(s segment.Segment) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.logs == nil {
		m.logs, m.lastDeletions = map[logKey][]storedSegment{}, map[string]segment.Run{}
		m.expiredRuns = map[logKey]segment.Run{}
	}
	key := logKey{s.Camera, s.Epoch}
	if index, found := findSequence(m.logs[key], s.Sequence); !found {
		m.logs[key] = slices.Insert(m.logs[key], index, storedSegment{s.Header, slices.Clone(s.Body.Bytes)})
	}
	s.Body.Release()
}

// DeleteSegments loses the segments that match, without a trace.
func (m *Store) DeleteSegments(match func(segment.Header) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, log := range m.logs {
		m.logs[key] = slices.DeleteFunc(log, func(s storedSegment) bool { return match(s.Header) })
	}
}

// ExpireSegments deletes the segments that end at or before limit, as retention does.
func (m *Store) ExpireSegments(limit clock.Time) {
	m.DeleteSegments(func(header segment.Header) bool {
		if header.End <= limit && header.End > m.lastDeletions[header.Camera].End {
			m.lastDeletions[header.Camera] = header.Run()
		}
		if key := (logKey{header.Camera, header.Epoch}); header.End <= limit && header.Sequence > m.expiredRuns[key].Last {
			m.expiredRuns[key] = header.Run()
		}
		return header.End <= limit
	})
}

// CorruptSegments flips one bit of every body.
func (m *Store) CorruptSegments() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, log := range m.logs {
		for _, s := range log {
			s.body[len(s.body)/2] ^= 1
		}
	}
}

// CountSegments returns the number of stored segments.
func (m *Store) CountSegments() (count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, log := range m.logs {
		count += len(log)
	}
	return count
}

// Read implements protocol.Store, without verifying the body.
func (m *Store) Read(_ context.Context, camera string, epoch uint32, sequence uint64) (segment.Segment, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	log := m.logs[logKey{camera, epoch}]
	index, found := findSequence(log, sequence)
	if !found {
		return segment.Segment{}, errors.New("segment is not stored")
	}
	return segment.Segment{Header: log[index].Header, Body: bufferpool.Copy(log[index].body)}, nil
}

// ListHeaders implements protocol.Store.
func (m *Store) ListHeaders(_ context.Context, camera string, epoch uint32, firstSequence uint64,
	interval clock.Interval, limit int) ([]segment.Header, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var headers []segment.Header
	for _, s := range m.logs[logKey{camera, epoch}] {
		if s.Sequence >= firstSequence && s.Interval().Overlaps(interval) && len(headers) < limit {
			headers = append(headers, s.Header)
		}
	}
	return headers, nil
}

// ListRuns implements protocol.Store.
func (m *Store) ListRuns(_ context.Context, camera string, epoch uint32, interval clock.Interval,
	limit int) ([]segment.Run, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var runs []segment.Run
	for _, s := range m.logs[logKey{camera, epoch}] {
		if last := len(runs) - 1; last >= 0 && runs[last].Last+1 == s.Sequence && runs[last].End == s.Start &&
			runs[last].IsUnverified == s.IsUnverified {
			runs[last].Last, runs[last].End = s.Sequence, s.End
		} else {
			runs = append(runs, s.Run())
		}
	}
	for len(runs) > 1 && runs[1].End <= interval.Start {
		runs = runs[1:]
	}
	for len(runs) > 1 && runs[len(runs)-2].Start >= interval.End {
		runs = runs[:len(runs)-1]
	}
	return runs[:min(len(runs), limit)], nil
}

// GetLastDeletion implements protocol.Store.
func (m *Store) GetLastDeletion(camera string) (segment.Run, cluster.GapCause) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.lastDeletions[camera], cluster.CauseExpired
}

// GetDeletedSequence implements protocol.Store.
func (m *Store) GetDeletedSequence(camera string, epoch uint32) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.expiredRuns[logKey{camera, epoch}].Last
}
