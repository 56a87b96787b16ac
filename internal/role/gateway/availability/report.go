package availability

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	eventsPerPage      = 32
	maxConcurrentReads = 32
)

// Query selects one page of a report.
type Query struct {
	Interval   clock.Interval
	IsSelected func(cameraID, site string) bool
	// After is the GetKey of the previous page's last row.
	After string
	Limit int
}

// GetKey returns the key by which a report is ordered.
func GetKey(row api.Availability) string { return row.Camera + " " + row.Site }

type rowID struct{ camera, site string }

// row is the sum of the entries of one camera and site.
type row struct {
	id rowID
	// archived is ordered and disjoint.
	archived []clock.Interval
	total    time.Duration
	gaps     map[cluster.GapCause]time.Duration
	// camera is nil once control has forgotten it.
	camera  *cluster.Camera
	periods []cluster.SitePeriod
}

func (r *row) addEntry(added *entry, interval clock.Interval) {
	r.total += interval.End.Sub(interval.Start)
	for _, missing := range added.Gaps {
		part := intersect(clock.Interval{Start: missing.Start, End: missing.End}, interval)
		if part.Start < part.End {
			r.gaps[missing.Cause] += time.Duration(float64(missing.Duration) * (float64(part.End-part.Start) / float64(missing.End-missing.Start)))
		}
	}
}

// addArchived adds the parts of an entry that are in interval and that no earlier entry has.
func (r *row) addArchived(added *entry, interval clock.Interval) {
	interval = intersect(clock.Interval{Start: added.Start, End: added.End}, interval)
	if last := len(r.archived) - 1; last >= 0 && r.archived[last].End == interval.Start {
		r.addEntry(added, interval)
		r.archived[last].End = interval.End
		return
	}
	for _, part := range clock.SubtractIntervals(interval, r.archived) {
		r.addEntry(added, part)
	}
	r.archived = clock.MergeIntervals(append(r.archived, interval))
}

// ReadReport returns a row for each camera and each site that it was in. It reads the stored video only for the time that
// is not archived.
func (s Source) ReadReport(ctx context.Context, query Query) (items []api.Availability, hasMore bool, err error) {
	rows := map[rowID]*row{} // nil for those that the query omits
	findRow := func(id rowID) *row {
		found, isKnown := rows[id]
		if !isKnown {
			if id.camera+" "+id.site > query.After && query.IsSelected(id.camera, id.site) {
				found = &row{id: id, gaps: map[cluster.GapCause]time.Duration{}}
			}
			rows[id] = found
		}
		return found
	}
	for _, camera := range s.ListCameras() {
		for _, period := range listPeriods(camera, query.Interval) {
			if found := findRow(rowID{camera.ID, period.Site}); found != nil {
				found.camera, found.periods = camera, append(found.periods, period)
			}
		}
	}
	if err := s.visitEntries(ctx, query.Interval, func(archived *entry) {
		if found := findRow(rowID{archived.Camera, archived.Site}); found != nil {
			found.addArchived(archived, query.Interval)
		}
	}); err != nil {
		return nil, false, err
	}
	page := slices.DeleteFunc(slices.Collect(maps.Values(rows)), func(candidate *row) bool { return candidate == nil })
	slices.SortFunc(page, func(a, b *row) int {
		return cmp.Or(strings.Compare(a.id.camera, b.id.camera), strings.Compare(a.id.site, b.id.site))
	})
	items = make([]api.Availability, min(len(page), query.Limit))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for index := range items {
		group.Go(func() (err error) {
			items[index], err = s.completeRow(ctx, page[index])
			return err
		})
	}
	return items, len(page) > len(items), group.Wait()
}

// visitEntries visits the archived entries that overlap interval.
func (s Source) visitEntries(ctx context.Context, interval clock.Interval, visit func(*entry)) error {
	options := eventlog.ListOptions{
		Type: cluster.EventAvailability, Limit: eventsPerPage,
		Interval: clock.Interval{Start: truncateTime(interval.Start, day), End: interval.End},
	}
	for {
		page, err := s.ListEvents(ctx, options)
		if err != nil {
			return err
		}
		for _, event := range page.Events {
			var entries []entry
			if err := cbor.Unmarshal(event.Data, &entries); err != nil {
				return fmt.Errorf("decode the availability from %s: %w", event.Time, err)
			}
			for index := range entries {
				if archived := &entries[index]; interval.Overlaps(clock.Interval{Start: archived.Start, End: archived.End}) {
					visit(archived)
				}
			}
		}
		if options.After = page.Next; page.Next == nil {
			return nil
		}
	}
}

func (s Source) completeRow(ctx context.Context, partial *row) (api.Availability, error) {
	for _, period := range partial.periods {
		for _, part := range clock.SubtractIntervals(period.Interval, partial.archived) {
			read, err := s.readEntry(ctx, partial.camera, cluster.SitePeriod{Site: period.Site, Interval: part})
			if err != nil {
				return api.Availability{}, err
			}
			partial.addEntry(&read, clock.Interval{Start: read.Start, End: read.End})
		}
	}
	item, recorded := api.Availability{Camera: partial.id.camera, Site: partial.id.site, GapSeconds: map[string]float64{}}, partial.total
	for cause, duration := range partial.gaps {
		item.GapSeconds[string(cause)], recorded = duration.Round(time.Millisecond).Seconds(), recorded-duration
	}
	item.RecordedSeconds = max(recorded, 0).Round(time.Millisecond).Seconds()
	return item, nil
}
