package volume

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// A parity row is stored as the segments of an epoch whose camera is a row name. So it has the quota, checksums, recovery
// and scrubbing of video. No camera ID has a NUL byte.
const rowNamePrefix = "\x00"

// FormatRowName returns the Header.Camera of the rows of a stripe, whose cameras have ownRetention.
func FormatRowName(ownRetention time.Duration, stripe string) string {
	return rowNamePrefix + strconv.FormatInt(int64(ownRetention), 10) + "/" + stripe
}

// ParseRowName is the inverse of FormatRowName.
func ParseRowName(name string) (ownRetention time.Duration, stripe string, isRow bool) {
	if !isRowName(name) {
		return 0, "", false
	}
	digits, stripe, _ := strings.Cut(name[len(rowNamePrefix):], "/")
	nanoseconds, _ := strconv.ParseInt(digits, 10, 64) // Zero is the cluster's retention.
	return time.Duration(nanoseconds), stripe, true
}

func isRowName(camera string) bool { return strings.HasPrefix(camera, rowNamePrefix) }

// StoredRow is a row of which the store has a segment.
type StoredRow struct {
	Name string
	Row  uint32
	// IsExpired refers to the retention in Name, which the stripe's cameras may have left.
	IsExpired bool
}

// ListRows returns the rows in no order.
func (s *Store) ListRows() (rows []StoredRow) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, t := range s.streams {
		if ownRetention, _, isRow := ParseRowName(key.camera); isRow {
			rows = append(rows, StoredRow{key.camera, key.epoch, s.hasRetentionExpired(ownRetention, t.extents[0].end)})
		}
	}
	return rows
}

// hasRetentionExpired is also true for a retention that no camera has. The caller holds Store.mutex.
func (s *Store) hasRetentionExpired(ownRetention time.Duration, end clock.Time) bool {
	if s.policy == nil {
		return false
	}
	limit, found := s.expiries.byRetention[ownRetention]
	return !found || end <= limit.time
}

// DropRow removes a row from the index. A volume is deleted once it has no row, and until then a restart can bring the row
// back.
func (s *Store) DropRow(name string, row uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.streams[streamKey{name, row}]
	if t == nil || !isRowName(name) {
		return
	}
	for _, e := range slices.Clone(t.extents) {
		v := e.volume
		s.unlinkExtent(e)
		v.extents, v.state = slices.DeleteFunc(v.extents, func(other *extent) bool { return other == e }), min(v.state, volumeIndexed)
		delete(v.lastExtents, segmentKey{t.streamKey, e.getLast() + 1})
		if len(v.extents) == 0 {
			v.disk.reclaimSignal.notify()
		} else {
			v.disk.indexerSignal.notify()
		}
	}
}
