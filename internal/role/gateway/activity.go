package gateway

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

// maxSearchCount bounds the searches of one gateway. One of a month takes about 20 MB.
const maxSearchCount = 64

// activityService searches recorded video.
type activityService struct {
	env         *node.Env
	control     *controlclient.Client
	reader      *activity.Reader
	streams     *streamSender
	searchSlots chan struct{}
}

func newActivityService(env *node.Env, control *controlclient.Client, streams *streamSender) *activityService {
	return &activityService{env, control, activity.NewReader(env.Client, env.Clock, control), streams, make(chan struct{}, maxSearchCount)}
}

func (s *activityService) addRoutes(routes *router) {
	addRoute(routes, route{
		id: "view_activity", method: http.MethodGet, path: "/cameras/{id}/activity", role: auth.RoleViewer,
		servesRecordings: true, auditsView: true,
		summary: "List the intervals in which a region of the picture changed or showed a person, and those that were not examined",
	}, s.searchActivity)
	addStreamRoute(routes, route{
		id: "view_thumbnail", method: http.MethodGet, path: "/cameras/{id}/thumbnail.jpg", role: auth.RoleViewer,
		servesRecordings: true, auditsView: true,
		summary: "Get a small picture from within 5 s of a time; " + api.ThumbnailTimeHeader + " has its own",
	}, "image/jpeg", s.writeThumbnail)
}

type activityInput struct {
	CameraPath
	RangeQuery
	PageQuery
	Region      string `query:"region" doc:"X0,Y0,X1,Y1 in 0..1 from the top left, rounded outward to a grid of 32 by 18. Default: the whole picture."`
	Class       string `query:"class" doc:"person, for the people that a model has found. A change where it does not look is then unindexed."`
	JoinSeconds int    `query:"join_seconds" minimum:"0" maximum:"86400" doc:"Joins the intervals of a list that are at most this far apart."`
}

func parseRegion(text string) (activity.Grid, error) {
	corners, err := api.ParseRegion(cmp.Or(text, "0,0,1,1"))
	if err != nil {
		return activity.Grid{}, newFieldProblem("query.region", text, err.Error())
	}
	return activity.MakeGrid(detector.Box{corners[0], corners[1], corners[2] - corners[0], corners[3] - corners[1]}), nil
}

// parseQuery returns the part of the search after the cursor. Its interval is from the admission until now by default.
func (s *activityService) parseQuery(call *request, input *activityInput) (query activity.Query, err error) {
	query = activity.Query{Camera: call.camera.ID, NeedsPerson: strings.EqualFold(input.Class, api.ClassPerson)}
	if input.Class != "" && !query.NeedsPerson {
		return query, newFieldProblem("query.class", input.Class, "use person, or omit it to find every change")
	}
	if query.Region, err = parseRegion(input.Region); err != nil {
		return query, err
	}
	list := cameraListInput{RangeQuery: input.RangeQuery, PageQuery: input.PageQuery}
	if query.Interval, err = list.parseRemainingInterval(call); err != nil {
		return query, err
	}
	if input.Start == "" {
		query.Interval.Start = max(query.Interval.Start, call.camera.AdmittedAt)
	}
	if input.End == "" {
		query.Interval.End = min(query.Interval.End, s.env.Clock.Now())
	}
	return query, s.control.RequireClusterVersion(cluster.FormatVersion3, "searching recorded video")
}

// listRetainedIntervals returns the parts of interval for which the index may be shown.
func (s *activityService) listRetainedIntervals(camera *cluster.Camera, interval clock.Interval) []clock.Interval {
	interval.Start = max(interval.Start, camera.AdmittedAt)
	return activity.ListRetainedIntervals(camera, s.control.GetSettings(), interval)
}

func (s *activityService) searchActivity(call *request, input *activityInput) (*jsonReply[api.Activity], error) {
	query, err := s.parseQuery(call, input)
	if err != nil {
		return nil, err
	}
	// A timeline repeats its request of the whole picture with a moving interval. Without a detail, those share an entry.
	if input.Region != "" || input.Class != "" {
		call.auditDetail = fmt.Sprintf("start=%.64q, end=%.64q, region=%.128q, class=%q", input.Start, input.End, input.Region, input.Class)
	}
	select {
	case s.searchSlots <- struct{}{}:
		defer func() { <-s.searchSlots }()
	case <-call.Done():
		return nil, newProblem(http.StatusServiceUnavailable, "this gateway runs %d other searches: retry, or use another gateway", maxSearchCount)
	}
	page, err := s.searchPage(call, query, input.Limit, time.Duration(input.JoinSeconds)*time.Second)
	result := api.Activity{
		Items: convertSlice(page.matches, convertInterval), Unindexed: convertSlice(page.unindexed, convertInterval),
		UnreachableNodes: page.unreachableNodes,
	}
	if page.end < query.Interval.End {
		result.NextCursor = encodeCursor(call, page.end)
	}
	return &jsonReply[api.Activity]{result}, err
}

// activityPage is the result of a search up to end.
type activityPage struct {
	matches, unindexed []clock.Interval
	unreachableNodes   []string
	end                clock.Time
}

// searchPage reads one day, and then as many as should give a list more than limit intervals at the rate so far. So the pages of
// a busy camera do not each read all the remaining days, and a quiet one takes two rounds.
func (s *activityService) searchPage(call *request, query activity.Query, limit int, joinDistance time.Duration) (page activityPage, _ error) {
	whole, day := query.Interval, activity.KindSeconds.GetPeriod()
	retained := s.listRetainedIntervals(&call.camera, clock.Interval{Start: whole.Start, End: min(whole.End, s.env.Clock.Now())})
	page.end = whole.Start
	var searched, budget time.Duration = 0, activity.MaxSearchDuration
	for itemCount := 0; page.end < whole.End && budget > 0 && itemCount <= limit; itemCount = max(len(page.matches), len(page.unindexed)) {
		expectedDayCount := math.Ceil(searched.Seconds() / day.Seconds() * float64(limit+1-itemCount) / float64(max(itemCount, 1)))
		duration := time.Duration(min(max(expectedDayCount, 1), float64(budget/day))) * day
		budget -= duration
		round, found := clock.Interval{Start: page.end, End: whole.End}, activity.Result{}
		if remaining := activity.ClipIntervals(retained, round); len(remaining) > 0 {
			query.Interval = clock.Interval{Start: remaining[0].Start, End: remaining[len(remaining)-1].End}
			if end := activity.MakeKey(query.Camera, activity.KindSeconds, query.Interval.Start).Start.Add(duration); end < query.Interval.End {
				query.Interval.End, round.End = end, end
			}
			found, searched = s.reader.Search(call, query), searched+query.Interval.End.Sub(query.Interval.Start)
		}
		page.matches = joinIntervals(append(page.matches, intersectIntervals(found.Matches, retained)...), joinDistance)
		page.unindexed = joinIntervals(append(page.unindexed, clock.SubtractIntervals(round, intersectIntervals(found.Decided, retained))...), joinDistance)
		if page.end = round.End; len(found.UnreachableNodes) > 0 {
			page.unreachableNodes = found.UnreachableNodes
			break // Another round could wait for them again.
		}
	}
	for _, list := range [][]clock.Interval{page.matches, page.unindexed} {
		if len(list) > limit {
			page.end = min(page.end, list[limit].Start)
		}
	}
	whole.End = page.end
	page.matches, page.unindexed = activity.ClipIntervals(page.matches, whole), activity.ClipIntervals(page.unindexed, whole)
	return page, call.Err()
}

// intersectIntervals takes and returns ordered, disjoint intervals.
func intersectIntervals(intervals, bounds []clock.Interval) (parts []clock.Interval) {
	for _, next := range bounds {
		first, _ := slices.BinarySearchFunc(intervals, next.Start, func(interval clock.Interval, start clock.Time) int {
			return cmp.Compare(interval.End, start)
		})
		last, _ := slices.BinarySearchFunc(intervals, next.End, func(interval clock.Interval, end clock.Time) int {
			return cmp.Compare(interval.Start, end)
		})
		parts = append(parts, activity.ClipIntervals(intervals[first:last], next)...)
	}
	return parts
}

// joinIntervals joins neighbors that are at most distance apart. It reuses the storage of intervals.
func joinIntervals(intervals []clock.Interval, distance time.Duration) []clock.Interval {
	joined := intervals[:0]
	for _, next := range intervals {
		if last := len(joined) - 1; last >= 0 && next.Start.Sub(joined[last].End) <= distance {
			joined[last].End = next.End
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

type thumbnailInput struct {
	CameraPath
	Time string `query:"time" required:"true" doc:"RFC 3339 time."`
}

func (s *activityService) writeThumbnail(call *request, input *thumbnailInput) error {
	captureTime, err := parseTime("query.time", input.Time, 0)
	if err != nil {
		return err
	}
	captureTime = min(captureTime, clock.MaxTime.Add(-2*activity.ThumbnailInterval))
	_, period, err := call.limitToSites(clock.Interval{Start: captureTime, End: captureTime + 1})
	if err = cmp.Or(err, s.control.RequireClusterVersion(cluster.FormatVersion3, "a thumbnail")); err != nil {
		return err
	}
	// The pointer passes hundreds of thumbnails, so those of an hour share an entry.
	call.auditDetail = "the hour from " + captureTime.Std().Truncate(time.Hour).Format(time.RFC3339)
	var found activity.Thumbnail
	var unreachableNodes []string
	for _, interval := range s.listRetainedIntervals(&call.camera, clock.Interval{
		Start: max(period.Start, captureTime.Add(-activity.ThumbnailInterval)), End: min(period.End, captureTime.Add(activity.ThumbnailInterval)),
	}) {
		if found.JPEG == nil {
			found, unreachableNodes = s.reader.FindThumbnail(call, activity.ThumbnailQuery{Camera: call.camera.ID, Interval: interval, Time: captureTime})
		}
	}
	switch {
	case found.JPEG != nil:
		call.writer.Header().Set("Cache-Control", "private, max-age=3600")
		call.writer.Header().Set(api.ThumbnailTimeHeader, found.Time.String())
		return s.streams.writeBulk(call, found.JPEG)
	case len(unreachableNodes) > 0:
		return newProblem(http.StatusServiceUnavailable, "the record nodes %q do not answer, and may have the thumbnail: retry", unreachableNodes)
	default:
		return newProblem(http.StatusNotFound, "camera %q has no thumbnail within %s of %s: it was not decoded then, or the thumbnail "+
			"is not stored yet or has been deleted; play the video instead", call.camera.ID, activity.ThumbnailInterval, captureTime)
	}
}
