package checker

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	// gapVisibilityLimit is the time within which an open gap must be in the gap index.
	gapVisibilityLimit = 5 * time.Second
	maxAuditsPerSecond = 200
	usualRecordingLag  = 2 * time.Second
	// expiryTolerance allows for a segment that straddles the retention horizon.
	expiryTolerance = 2 * time.Second
)

// getAuditPeriod lengthens auditPeriod for a large share of cameras, as far as retention allows.
// Every segment is still listed.
func (o *Observer) getAuditPeriod() time.Duration {
	return max(auditPeriod, min(time.Duration(len(o.config.Cameras))*time.Second/maxAuditsPerSecond, o.config.Retention/3,
		MaxSettleTime/3))
}

// computeNextAudit returns to auditPeriod at the end of the run, which waits for each camera's last audit.
func (w *cameraWatcher) computeNextAudit(now time.Duration) time.Duration {
	final := w.observer.config.Duration + usualRecordingLag + time.Duration(w.phase*float64(auditPeriod))
	return min(now+w.observer.getAuditPeriod(), max(now+auditPeriod, final))
}

// startAudit reports whether an audit is due, and from when it must list. The range starts with a
// segment, so that no gap is clipped, and overlaps the last audit, so that late causes are seen. It
// includes the gap before every unlisted segment, however late that segment arrived.
func (w *cameraWatcher) startAudit() (from time.Duration, due bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := w.observer.getElapsed()
	if now < w.nextAudit {
		return 0, false
	}
	w.nextAudit = w.computeNextAudit(now)
	from = w.auditedUntil - auditPeriod
	for tracked := range w.pending {
		if tracked.needsList {
			from = min(from, tracked.Start-1)
		}
		if tracked.needsList && now < tracked.Start+w.observer.config.Retention-expiryTolerance {
			tracked.listAttemptCount++
		}
	}
	for _, tracked := range slices.Backward(w.segments) {
		if tracked.Start <= from {
			return tracked.Start, true
		}
	}
	if len(w.segments) > 0 {
		return min(w.segments[0].Start, -maxTimestampError), true
	}
	return -maxTimestampError, true
}

// auditIndex compares the camera's segment list and gap index with the known acknowledgements. An
// import between the two requests is in neither reply, so the segments of a hole are listed again.
func (w *cameraWatcher) auditIndex(ctx context.Context, from time.Duration) {
	clusterStart := w.observer.config.ClusterStart
	for _, uncovered := range w.compareListings(ctx, from) {
		items, err := w.fetchSegments(ctx, uncovered.Start, clusterStart.Add(uncovered.End))
		w.mutex.Lock()
		if err != nil {
			w.scheduleAuditRetry(from, err)
		}
		for _, item := range items {
			w.trackSegment(item, w.observer.getElapsed())
		}
		w.mutex.Unlock()
	}
}

// compareListings returns the intervals between listed segments that no gap covers.
func (w *cameraWatcher) compareListings(ctx context.Context, from time.Duration) (uncovered []Interval) {
	o := w.observer
	query := Interval{from, o.getElapsed()}
	items, err := w.fetchSegments(ctx, from, time.Time{})
	listedAt := o.getElapsed()
	var gaps []api.Gap
	if err == nil {
		gaps, err = w.fetchGaps(ctx, from)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	listed := w.mergeListing(items, listedAt)
	if err == nil {
		err = w.mergeGaps(gaps, listed, query)
	}
	if err != nil {
		w.scheduleAuditRetry(from, err)
		return nil
	}
	w.findOmittedSegments(listed, query)
	w.auditedUntil = query.End
	for index := 1; index < len(listed); index++ {
		if between := (Interval{listed[index-1].End, listed[index].Start}); between.Length() > 0 {
			if _, isCovered := findCauses(w.gaps, between); !isCovered {
				uncovered = append(uncovered, between)
			}
		}
	}
	return uncovered
}

// scheduleAuditRetry makes the next audit start at from again. The mutex must be held.
func (w *cameraWatcher) scheduleAuditRetry(from time.Duration, err error) {
	w.observer.countRetry("list "+w.camera.ID, err)
	w.auditError, w.nextAudit = err, w.observer.getElapsed()+2*retryDelay
	w.auditedUntil = min(w.auditedUntil, from+auditPeriod)
}

func (w *cameraWatcher) fetchSegments(ctx context.Context, from time.Duration, end time.Time) ([]api.Segment, error) {
	config := &w.observer.config
	return fetchReplyFrom(ctx, config.Gateways, w.gatewayIndex, func(ctx context.Context,
		client *apiclient.Client) ([]api.Segment, error) {
		return client.ListSegments(ctx, w.camera.ID, config.ClusterStart.Add(from), end)
	})
}

func (w *cameraWatcher) fetchGaps(ctx context.Context, from time.Duration) ([]api.Gap, error) {
	config := &w.observer.config
	return fetchReplyFrom(ctx, config.Gateways, w.gatewayIndex, func(ctx context.Context,
		client *apiclient.Client) ([]api.Gap, error) {
		return client.ListGaps(ctx, w.camera.ID, config.ClusterStart.Add(from), time.Time{})
	})
}

func (w *cameraWatcher) mergeListing(items []api.Segment, listedAt time.Duration) []*trackedSegment {
	listed := make([]*trackedSegment, len(items))
	for index, item := range items {
		tracked := w.trackSegment(item, listedAt)
		tracked.needsList, tracked.listAttemptCount, listed[index] = false, 0, tracked
		if index > 0 && tracked.Start < listed[index-1].End {
			previous := listed[index-1]
			w.addViolation(OutOfOrder, tracked.Start, "the list has segment %s %s after segment %s %s",
				tracked.ID, formatInterval(tracked.Interval), previous.ID, formatInterval(previous.Interval))
		}
	}
	return listed
}

// findOmittedSegments reports acknowledged segments that a listing lacks although it was requested
// after their acknowledgement.
func (w *cameraWatcher) findOmittedSegments(listed []*trackedSegment, query Interval) {
	unexpired := w.observer.getElapsed() - w.observer.config.Retention + expiryTolerance
	for _, tracked := range slices.Backward(w.segments) {
		if tracked.Start < max(query.Start, unexpired) {
			break
		}
		if tracked.AcknowledgedAt < query.End && !slices.Contains(listed, tracked) {
			tracked.needsList = false
			w.addViolation(SegmentLost, query.End, "the list omits acknowledged segment %s %s", tracked.ID,
				formatInterval(tracked.Interval))
		}
	}
}

// mergeGaps replaces the stored gaps in the unexpired part of query. It fails when part of the range
// is unavailable, since the answer is then incomplete.
func (w *cameraWatcher) mergeGaps(items []api.Gap, listed []*trackedSegment, query Interval) error {
	o := w.observer
	var current []Gap
	for _, item := range items {
		gap := Gap{Interval: Interval{o.convertClusterTime(item.Start), o.getElapsed()}, Cause: cluster.GapCause(item.Cause)}
		if item.End != nil {
			gap.End = o.convertClusterTime(*item.End)
		}
		switch gap.Cause {
		case cluster.CauseUnavailable:
			return fmt.Errorf("the gap index reports %s as unavailable", formatInterval(gap.Interval))
		case cluster.CauseExpired, cluster.CauseDiskFull:
			query.Start = max(query.Start, gap.End)
			if age := o.getElapsed() - gap.End; age < o.config.Retention-expiryTolerance {
				w.addViolation(ExpiredEarly, query.End, "video of age %v is %s, but retention is %v", age, gap.Cause,
					o.config.Retention)
			}
			continue
		case cluster.CauseDataLost:
			w.addViolation(SegmentLost, query.End, "the gap index reports %s as %s", formatInterval(gap.Interval), gap.Cause)
		}
		if index := slices.IndexFunc(listed, func(s *trackedSegment) bool {
			return s.Overlaps(gap.Interval)
		}); index >= 0 && item.End != nil {
			w.addViolation(FalseGap, query.End, "gap %s (%s) overlaps segment %s", formatInterval(gap.Interval), gap.Cause,
				listed[index].ID)
		}
		current = append(current, gap)
	}
	w.gaps = slices.DeleteFunc(w.gaps, func(gap Gap) bool { return gap.Start >= query.Start })
	if last := len(w.gaps) - 1; last >= 0 {
		w.gaps[last].End = min(w.gaps[last].End, query.Start)
	}
	w.gaps = append(w.gaps, slices.DeleteFunc(current, func(gap Gap) bool { return gap.End <= query.Start })...)
	return nil
}

// probeSilences queries the gap index whenever nothing was acknowledged for gapVisibilityLimit.
func (w *cameraWatcher) probeSilences(ctx context.Context) error {
	o := w.observer
	probedStart := -time.Hour
	for next := time.Duration(0); o.sleepUntil(ctx, next); {
		w.mutex.Lock()
		silence := Interval{w.getRecordedUntil(), o.getElapsed()}
		deadline := silence.Start + gapVisibilityLimit
		if count := len(w.segments); count > 0 {
			// A gap cannot be known before the video that precedes it has arrived.
			deadline = max(deadline, w.segments[count-1].AcknowledgedAt-usualRecordingLag+gapVisibilityLimit)
		}
		w.mutex.Unlock()
		next = silence.End + retryDelay
		if silence.End < deadline {
			next = deadline
			continue
		}
		if silence.Start == probedStart || silence.Start >= o.config.Duration {
			continue
		}
		o.probeSlots <- struct{}{}
		silence.End = o.getElapsed()
		gaps, err := w.fetchGaps(ctx, silence.Start)
		<-o.probeSlots
		if err != nil {
			o.countRetry("list gaps of "+w.camera.ID, err)
			continue
		}
		probedStart = silence.Start
		if len(gaps) == 0 {
			w.silences = append(w.silences, silence)
		}
	}
	return ctx.Err()
}
