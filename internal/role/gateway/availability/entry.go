// Package availability reports each camera's recorded time and its gaps by cause. Gaps are computed from stored video, so
// an Archiver copies them to the event log before the video expires.
package availability

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
)

const (
	day = 24 * time.Hour
	// An entry with more than maxExactGapCount gaps has one for each cause and bucketDuration. Every time zone's midnight
	// is a multiple of that, so days and months stay exact.
	maxExactGapCount = 100
	bucketDuration   = 15 * time.Minute
)

// Source is where an Archiver and a report read.
type Source struct {
	// ListCameras includes the removed ones.
	ListCameras func() []*cluster.Camera
	// ReadGaps returns the gaps that overlap interval, and the end of the last recorded interval or gap.
	ReadGaps   func(context.Context, *cluster.Camera, clock.Interval) ([]gapindex.Gap, clock.Time, error)
	ListEvents func(context.Context, eventlog.ListOptions) (eventlog.Page, error)
}

// entry is an interval of one camera in one site. What its gaps leave was recorded. The Data of a
// cluster.EventAvailability is a CBOR array of entries, which are within one day from the event's time.
type entry struct {
	_          struct{} `cbor:",toarray"`
	Camera     string
	Site       string
	Start, End clock.Time
	Gaps       []gap
}

// gap says that Duration of [Start, End) is missing.
type gap struct {
	_          struct{} `cbor:",toarray"`
	Start, End clock.Time
	Cause      cluster.GapCause
	Duration   time.Duration
}

func intersect(a, b clock.Interval) clock.Interval {
	start := max(a.Start, b.Start)
	return clock.Interval{Start: start, End: max(start, min(a.End, b.End))}
}

func truncateTime(value clock.Time, unit time.Duration) clock.Time {
	return value - value%clock.Time(unit)
}

// listPeriods returns the parts of interval between the camera's admission and its removal.
func listPeriods(camera *cluster.Camera, interval clock.Interval) (periods []cluster.SitePeriod) {
	interval.End = min(interval.End, cmp.Or(camera.RemovedAt, clock.MaxTime))
	for _, period := range camera.ListSitePeriods() {
		if period.Interval = intersect(period.Interval, interval); period.Interval.Start < period.Interval.End {
			periods = append(periods, period)
		}
	}
	return periods
}

// readEntry omits the video that is still on its way.
func (s Source) readEntry(ctx context.Context, camera *cluster.Camera, period cluster.SitePeriod) (entry, error) {
	gaps, knownUntil, err := s.ReadGaps(ctx, camera, period.Interval)
	known := intersect(period.Interval, clock.Interval{End: knownUntil})
	result := entry{Camera: camera.ID, Site: period.Site, Start: known.Start, End: known.End}
	var previousEnd clock.Time
	for _, found := range gaps {
		if part := intersect(clock.Interval{Start: max(found.Start, previousEnd), End: found.End}, known); part.Start < part.End {
			result.Gaps = append(result.Gaps, gap{Start: part.Start, End: part.End, Cause: found.Cause, Duration: part.End.Sub(part.Start)})
			previousEnd = part.End
		}
	}
	return result, err
}

// mergeGaps bounds the size of an entry, whose gaps are exact and in order.
func (e *entry) mergeGaps() {
	if len(e.Gaps) <= maxExactGapCount {
		return
	}
	var merged []gap
	var bucket clock.Time
	bucketIndex := 0 // of the bucket's first gap in merged
	for _, exact := range e.Gaps {
		for start := exact.Start; start < exact.End; {
			if next := truncateTime(start, bucketDuration); next != bucket {
				bucket, bucketIndex = next, len(merged)
			}
			end := min(exact.End, bucket.Add(bucketDuration))
			index := slices.IndexFunc(merged[bucketIndex:], func(other gap) bool { return other.Cause == exact.Cause })
			if index < 0 {
				index, merged = len(merged)-bucketIndex, append(merged, gap{Start: start, Cause: exact.Cause})
			}
			merged[bucketIndex+index].End = end
			merged[bucketIndex+index].Duration += end.Sub(start)
			start = end
		}
	}
	e.Gaps = merged
}
