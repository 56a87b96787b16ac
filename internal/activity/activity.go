// Package activity is the index with which recorded video is searched. For each second of a camera it has a coarse grid of
// the changes and one of the people, and for each five seconds a thumbnail.
//
// A capture node's Builder collects them, and its Writer sends them as encrypted blocks to any two record machines, which
// append them to files (package store). A Reader asks the record nodes, which evaluate the blocks, and unites the answers.
//
//  1. The index is a set of blocks. Their order, duplicates and location do not matter.
//  2. A block marks a second as examined only if it has all of that second's changes. So a lost, corrupt or unreachable
//     block makes time unindexed, and never quiet.
//  3. Nothing waits for the index. It is not synced, and is dropped when its queue or its share of a disk is full.
//
// All of it needs cluster.FormatVersion3.
package activity

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// ThumbnailInterval is the capture time between two thumbnails, and the largest distance of one from a requested time.
	ThumbnailInterval = 5 * time.Second
	// MaxSearchDuration bounds one Query.
	MaxSearchDuration = 31 * day

	day       = 24 * time.Hour
	copyCount = 2
)

// Kind says what a block contains.
type Kind uint8

// Kinds.
const (
	KindSeconds Kind = iota + 1
	KindThumbnail
)

// GetPeriod returns the capture time that one file covers. A search reads few files, and a thumbnail a small one.
func (k Kind) GetPeriod() time.Duration {
	if k == KindThumbnail {
		return time.Hour
	}
	return day
}

// Key names the file of a camera's blocks of one kind that start in one period.
type Key struct {
	Camera string     `cbor:"1,keyasint"`
	Kind   Kind       `cbor:"2,keyasint"`
	Start  clock.Time `cbor:"3,keyasint"`
}

// MakeKey returns the key of the file that has captureTime.
func MakeKey(camera string, kind Kind, captureTime clock.Time) Key {
	return Key{camera, kind, captureTime - captureTime%clock.Time(kind.GetPeriod())}
}

// ListKeys returns the keys of the files that overlap interval.
func ListKeys(camera string, kind Kind, interval clock.Interval) (keys []Key) {
	period := clock.Time(kind.GetPeriod())
	for index := interval.Start / period; index <= (interval.End-1)/period; index++ {
		keys = append(keys, Key{camera, kind, index * period})
	}
	return keys
}

// GetInterval returns the key's period.
func (k Key) GetInterval() clock.Interval {
	return clock.Interval{Start: k.Start, End: k.Start.Add(k.Kind.GetPeriod())}
}

// Chunk is any number of encoded blocks of one file.
type Chunk struct {
	Key  Key    `cbor:"1,keyasint"`
	Data []byte `cbor:"2,keyasint"`
}

// Query selects the seconds in which a region changed or, with NeedsPerson, showed a person.
type Query struct {
	Camera      string         `cbor:"1,keyasint"`
	Interval    clock.Interval `cbor:"2,keyasint"`
	Region      Grid           `cbor:"3,keyasint"`
	NeedsPerson bool           `cbor:"4,keyasint,omitempty"`
}

// ThumbnailQuery selects the thumbnail in Interval that is nearest to Time.
type ThumbnailQuery struct {
	Camera   string         `cbor:"1,keyasint"`
	Interval clock.Interval `cbor:"2,keyasint"`
	Time     clock.Time     `cbor:"3,keyasint"`
}

// Thumbnail has no JPEG if none was found.
type Thumbnail struct {
	Time clock.Time `cbor:"1,keyasint"`
	JPEG []byte     `cbor:"2,keyasint,omitempty"`
}

// The calls to a record node.
const (
	AppendMethod        rpc.Method[[]Chunk, rpc.Empty]        = "activity.v1/Append"
	SearchMethod        rpc.Method[Query, []DayResult]        = "activity.v1/Search"
	FindThumbnailMethod rpc.Method[ThumbnailQuery, Thumbnail] = "activity.v1/FindThumbnail"
)

// ListRetainedIntervals returns the parts of interval whose video has not expired under settings, or is held.
func ListRetainedIntervals(camera *cluster.Camera, settings cluster.Settings, interval clock.Interval) []clock.Interval {
	retained := []clock.Interval{{Start: settings.ResolveCamera(camera).ExpiryTime, End: clock.MaxTime}}
	for _, hold := range camera.Holds {
		retained = append(retained, hold.Interval)
	}
	return clock.MergeIntervals(ClipIntervals(retained, interval))
}

// ClipIntervals returns the non-empty parts of intervals that are in bounds.
func ClipIntervals(intervals []clock.Interval, bounds clock.Interval) (clipped []clock.Interval) {
	for _, next := range intervals {
		if next = (clock.Interval{Start: max(next.Start, bounds.Start), End: min(next.End, bounds.End)}); next.Start < next.End {
			clipped = append(clipped, next)
		}
	}
	return clipped
}
