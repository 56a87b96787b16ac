package gateway

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
	"github.com/faircam/faircam/internal/role/gateway/video"
)

const (
	// A gap that overlaps a requested interval is reported whole, so the window that is read has a margin.
	windowMargin = time.Minute
	// marginRunCount is the number of runs that are expected in the margin before an interval.
	marginRunCount = 128
	// runsPerEventRead is the number of runs whose gap events one read covers. They are expected to fit in one page.
	runsPerEventRead = 1250
	// maxUnpagedRunCount bounds the timeline of a client that has not asked for pages.
	maxUnpagedRunCount = 200_000
)

// coverage has the recorded intervals, clipped to a requested interval, and the whole gaps that overlap it.
type coverage struct {
	recorded   []clock.Interval
	unverified []clock.Interval // within recorded
	gaps       []gapindex.Gap
	// truncatedAt is non-zero if both end at that time, before the requested interval does.
	truncatedAt clock.Time
}

// readCoverage returns the coverage of interval up to the end of its first runLimit runs.
func (x *recordingIndex) readCoverage(ctx context.Context, camera *cluster.Camera, interval clock.Interval,
	runLimit int) (result coverage, err error) {
	owner, _ := x.control.GetNode(camera.Owner)
	facts := gapindex.Facts{
		Camera: *camera.Expand(), OwnerDownSince: owner.DownSince, Now: x.env.Clock.Now(),
		ExpiryTime: x.control.GetSettings().ResolveCamera(camera).ExpiryTime,
	}
	interval.Start = max(interval.Start, camera.AdmittedAt)
	if interval.Start >= min(interval.End, facts.Now) {
		return result, nil
	}
	getLiveCamera := sync.OnceValue(func() monitor.Camera { return x.cameras.GetRecordingStatus(ctx, camera) })
	if interval.End >= facts.Now.Add(-windowMargin) {
		go getLiveCamera() // in parallel, so that a paused owner costs one timeout and not two
	}
	if facts.Log, err = x.readLogAround(ctx, facts, interval, runLimit); err != nil {
		return result, fmt.Errorf("list the video of camera %q: %w", camera.ID, err)
	}
	if facts.Log.Window.End < interval.End {
		interval.End, result.truncatedAt = facts.Log.Window.End, facts.Log.Window.End
	}
	if facts.Log.Window.End > facts.Log.AcknowledgedUntil {
		if live := getLiveCamera(); live.IsReported {
			facts.Status = live.Status
		}
	}
	if runCount := int64(min(len(facts.Log.Runs), maxListedItemCount)); runCount > unreservedItemCount {
		if x.gapEventBudget.Acquire(ctx, runCount) != nil {
			return result, newListBudgetProblem()
		}
		defer x.gapEventBudget.Release(runCount)
	}
	if err := x.readGapEvents(ctx, &facts, interval); err != nil {
		return result, fmt.Errorf("read the gap causes of camera %q: %w", camera.ID, err)
	}
	result.recorded = video.JoinRuns(facts.Log.Runs, interval)
	isVerified := func(run segment.Run) bool { return !run.IsUnverified }
	result.unverified = video.JoinRuns(slices.DeleteFunc(slices.Clone(facts.Log.Runs), isVerified), interval)
	result.gaps = slices.DeleteFunc(gapindex.FindGaps(facts), func(gap gapindex.Gap) bool {
		return !gap.Overlaps(interval)
	})
	return result, nil
}

// readGapEvents sets facts.Events to those that explain the gaps in interval.
func (x *recordingIndex) readGapEvents(ctx context.Context, facts *gapindex.Facts, interval clock.Interval) error {
	options := eventlog.ListOptions{Type: cluster.EventGap, Cameras: []string{facts.Camera.ID}, PackGaps: true}
	for _, held := range facts.Log.ListHeldExpiredIntervals(facts.Camera) {
		latest := options
		latest.Interval, latest.Descending, latest.Limit = clock.Interval{End: held.End}, true, marginRunCount
		page, err := x.eventReader.listEvents(ctx, latest)
		if err != nil {
			return err
		}
		slices.Reverse(page.Events)
		facts.Log.ExcludeAnnouncedGaps(held, gapindex.ConvertEvents(page.Events))
	}
	var isNeeded bool
	if options.Interval, isNeeded = gapindex.FindEventInterval(*facts, interval); !isNeeded {
		return nil
	}
	var boundaries []clock.Time
	for index := runsPerEventRead; index < len(facts.Log.Runs); index += runsPerEventRead {
		boundaries = append(boundaries, facts.Log.Runs[index].Start)
	}
	events, err := x.eventReader.listGapEvents(ctx, options, boundaries)
	facts.Events = events
	return err
}

// readLogAround returns a window that cuts no gap that overlaps interval. It ends within interval if that has more
// than runLimit runs. A side that cuts a gap grows to the nearest video, and then to the end of the log.
func (x *recordingIndex) readLogAround(ctx context.Context, facts gapindex.Facts, interval clock.Interval,
	runLimit int) (gapindex.Log, error) {
	addMargins := func(inner clock.Interval) clock.Interval {
		outer := clock.Interval{Start: max(facts.Camera.AdmittedAt, inner.Start.Add(-windowMargin)), End: clock.MaxTime}
		if inner.End != 0 && inner.End < facts.Now.Add(-windowMargin) {
			outer.End = inner.End.Add(windowMargin)
		}
		return outer
	}
	window, leadingRunCount := addMargins(interval), marginRunCount
	for attempt := 0; ; attempt++ {
		listed, err := x.reader.ListRunsAround(ctx, facts.Camera.ID, window, interval, leadingRunCount+runLimit)
		if err != nil {
			return gapindex.Log{}, err
		}
		first := sort.Search(len(listed.Runs), func(index int) bool { return listed.Runs[index].End > interval.Start })
		if listed.IsTruncated && first > leadingRunCount {
			leadingRunCount = 4 * first
			continue
		}
		log := gapindex.Log{Window: window, Runs: listed.Runs, AcknowledgedUntil: listed.AcknowledgedUntil}
		if listed.IsTruncated || len(log.Runs) > first+runLimit {
			log.Runs = log.Runs[:first+runLimit]
			log.Window.End = log.Runs[len(log.Runs)-1].End
		}
		for _, missing := range listed.Missing {
			if missing.Start < log.Window.End {
				log.Unreadable = append(log.Unreadable, gapindex.Gap(missing))
			}
		}
		x.excludeFailedVideo(&facts.Camera, &log)
		log.Unreadable = gapindex.ApplyLosses(log.Unreadable, facts.Camera.Losses,
			x.control.GetSettings().ResolveCamera(&facts.Camera).GetLatestExpiryTime())
		startIsCut, endIsCut := log.FindCutEdges(facts.Camera, clock.Interval{
			Start: interval.Start, End: min(interval.End, log.Window.End),
		})
		if !startIsCut && !endIsCut {
			return log, nil
		}
		grown := addMargins(clock.Interval{})
		if attempt == 0 {
			grown = addMargins(clock.Interval{Start: listed.PreviousEnd, End: listed.NextStart})
		}
		if startIsCut {
			window.Start = grown.Start
		}
		if endIsCut {
			window.End = grown.End
		}
	}
}

func convertGap(cameraID string, gap gapindex.Gap) api.Gap {
	converted := api.Gap{Camera: cameraID, Start: gap.Start.Std(), Cause: string(gap.Cause), Message: gap.Message}
	if !gap.IsOpen() {
		converted.End = api.ConvertOptionalTime(gap.End)
	}
	return converted
}

func convertInterval(interval clock.Interval) api.Interval {
	return api.Interval{Start: interval.Start.Std(), End: interval.End.Std()}
}
