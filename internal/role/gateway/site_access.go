package gateway

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog"
)

// keyframeSearchLimit segments cover the longest GOP.
const keyframeSearchLimit = 256

// getSite returns the site of what the call reads or changes.
func (r *request) getSite() string { return *cmp.Or(r.recordedSite, &r.camera.Spec.Site) }

// listRecordedSites returns the sites that camera had in interval. The time before its admission is of the first.
func listRecordedSites(camera *cluster.Camera, interval clock.Interval) []string {
	sites := []string{camera.GetOriginAt(interval.Start).Site}
	for _, period := range camera.ListSitePeriods() {
		if period.Interval.Overlaps(interval) && !slices.Contains(sites, period.Site) {
			sites = append(sites, period.Site)
		}
	}
	return sites
}

// mayReadHold reports whether camera was in one of the caller's sites during any part of hold.
func (r *request) mayReadHold(camera *cluster.Camera, hold cluster.Hold) bool {
	return r.principal.HasAllSites() || slices.ContainsFunc(listRecordedSites(camera, hold.Interval), r.principal.HasSite)
}

func (r *request) hasFormerSite(camera *cluster.Camera) bool {
	return slices.ContainsFunc(camera.SiteHistory, func(former cluster.FormerSite) bool {
		return r.principal.HasSite(former.Site)
	})
}

// listPermittedPeriods returns the longest intervals in which the call's camera was in the caller's sites.
func (r *request) listPermittedPeriods() (permitted []clock.Interval) {
	for _, period := range r.camera.ListSitePeriods() {
		switch last := len(permitted) - 1; {
		case !r.principal.HasSite(period.Site):
		case last >= 0 && permitted[last].End == period.Interval.Start:
			permitted[last].End = period.Interval.End
		default:
			permitted = append(permitted, period.Interval)
		}
	}
	return permitted
}

// listReadablePeriods returns the permitted periods without their start in which the log can still show the device of
// another site. It fails if that applies to a part of interval, and the end is not known yet.
func (r *request) listReadablePeriods(interval clock.Interval) (readable []clock.Interval, err error) {
	for _, period := range r.listPermittedPeriods() {
		end := r.camera.FindFormerSourceEnd(period.Start, func(site string) bool { return !r.principal.HasSite(site) })
		if end == clock.MaxTime && period.Overlaps(interval) {
			return nil, newFormerSourceProblem(r.camera.ID)
		}
		if period.Start = max(period.Start, end); period.Start < period.End {
			readable = append(readable, period)
		}
	}
	return readable, nil
}

func newFormerSourceProblem(cameraID string) error {
	return newProblem(http.StatusServiceUnavailable, "camera %q has changed its site and its main_url, and its "+
		"capture node has not confirmed that it has stopped recording the former device: retry", cameraID)
}

// limitToSites returns the part of interval that the call's camera recorded in the caller's sites, and the permitted
// period that contains it. It sets the call's site.
func (r *request) limitToSites(interval clock.Interval) (limited, period clock.Interval, err error) {
	limited, period = interval, clock.Interval{End: clock.MaxTime}
	if !r.principal.HasAllSites() {
		// An interval before the admission has no video, and is in the first period.
		clamped := clock.Interval{Start: max(interval.Start, r.camera.AdmittedAt)}
		clamped.End = max(interval.End, clamped.Start+1)
		permitted, err := r.listReadablePeriods(clamped)
		if err != nil {
			return limited, period, err
		}
		overlapping := slices.DeleteFunc(slices.Clone(permitted), func(candidate clock.Interval) bool {
			return !candidate.Overlaps(clamped)
		})
		if len(overlapping) != 1 {
			return limited, period, r.newPeriodProblem(permitted)
		}
		period, limited.Start = overlapping[0], max(interval.Start, overlapping[0].Start)
		limited.End = max(min(interval.End, period.End), limited.Start)
	}
	r.recordedSite = &r.camera.GetOriginAt(limited.Start).Site
	r.touchedSites = listRecordedSites(&r.camera, limited)
	return limited, period, nil
}

func (r *request) newPeriodProblem(permitted []clock.Interval) error {
	descriptions := convertSlice(permitted, func(period clock.Interval) string {
		if period.End == clock.MaxTime {
			return "from " + period.Start.String()
		}
		return "from " + describeInterval(period)
	})
	return newProblem(http.StatusForbidden,
		"camera %q was in the sites of %s only %s: use a start and an end within one such interval",
		r.camera.ID, r.principal.Name, strings.Join(descriptions, " and "))
}

// parseRecordedInterval is parseInterval limited to what the call's camera recorded in the caller's sites.
func (q RangeQuery) parseRecordedInterval(call *request) (clock.Interval, error) {
	interval, err := q.parseInterval()
	if err == nil {
		interval, _, err = call.limitToSites(interval)
	}
	return interval, err
}

// checkRecordedInSites refuses an interval of which the call's camera recorded any part outside the caller's sites.
func (r *request) checkRecordedInSites(interval clock.Interval) error {
	interval.Start = max(interval.Start, r.camera.AdmittedAt)
	interval.End = max(interval.End, interval.Start)
	limited, _, err := r.limitToSites(interval)
	if err == nil && limited != interval {
		readable, _ := r.listReadablePeriods(interval) // limitToSites has made the same call.
		return r.newPeriodProblem(readable)
	}
	return err
}

// limitVideoToSites is limitToSites for video, which starts at the keyframe before its interval. It moves the start
// to the first keyframe of the permitted period, and sets call.earliestVideoTime.
func (s *playbackService) limitVideoToSites(call *request, interval clock.Interval) (clock.Interval, error) {
	interval, period, err := call.limitToSites(interval)
	if err != nil || period.Start <= call.camera.AdmittedAt {
		return interval, err
	}
	call.earliestVideoTime = period.Start
	if interval.Start.Sub(period.Start) > maxLiveAge {
		return interval, nil
	}
	searched := clock.Interval{Start: period.Start, End: interval.End}
	segments, _, err := s.library.ListSegments(call, call.camera.ID, searched, keyframeSearchLimit)
	for _, info := range segments {
		if info.FirstKeyframe >= period.Start {
			interval.Start = min(max(interval.Start, info.FirstKeyframe), interval.End)
			return interval, err
		}
	}
	if err == nil { // The keyframe may be pending.
		var coverage videolog.Coverage
		if coverage, err = s.reader.ListRuns(call, call.camera.ID, searched); err == nil {
			err = s.recordings.checkAcknowledged(call, interval, coverage)
		}
	}
	return clock.Interval{Start: interval.End, End: interval.End}, err
}

// limitLiveVideoToSites is limitVideoToSites for the period in which the call's camera is now.
func (s *playbackService) limitLiveVideoToSites(call *request, recent clock.Interval) (clock.Interval, error) {
	permitted := call.listPermittedPeriods()
	if len(permitted) == 0 || permitted[len(permitted)-1].Start <= call.camera.AdmittedAt {
		return recent, nil
	}
	recent.Start = max(recent.Start, permitted[len(permitted)-1].Start)
	return s.limitVideoToSites(call, recent)
}
