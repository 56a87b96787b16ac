package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/eventlog/feed"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
	"github.com/faircam/faircam/internal/videolog"
)

// recordingIndex answers which video of a camera is stored, which is still on its way, and why the rest is missing.
type recordingIndex struct {
	env         *node.Env
	control     *controlclient.Client
	reader      limitedReader
	feed        *feed.Feed
	cameras     *monitor.Cameras
	eventReader *eventReader
	// gapEventBudget bounds the runs whose gap events are in memory. It is separate from listLimiter, because a timeline
	// needs both and could otherwise deadlock.
	gapEventBudget *semaphore.Weighted
}

// waitForRecorded waits for the part of interval that may still be on its way to the record nodes. It leaves
// errors to the read that follows.
func (x *recordingIndex) waitForRecorded(ctx context.Context, cameraID string, interval clock.Interval) {
	ctx, cancel := context.WithTimeout(ctx, defaultRouteTimeout)
	defer cancel()
	for x.env.Clock.Now().Sub(interval.End) <= gapindex.InFlightTimeout && interval.Start < interval.End {
		coverage, err := x.reader.ListRuns(ctx, cameraID, clock.Interval{Start: interval.End - 1, End: interval.End})
		if err == nil && (coverage.AcknowledgedUntil >= interval.End || x.isOffline(ctx, cameraID, coverage)) ||
			!concurrency.Sleep(ctx, inFlightPollInterval) {
			return
		}
	}
}

// isOffline reports whether the camera has an open gap, and its owner no video beyond coverage.
func (x *recordingIndex) isOffline(ctx context.Context, cameraID string, coverage videolog.Coverage) bool {
	if x.env.Clock.Now().Sub(coverage.AcknowledgedUntil) <= gapindex.InFlightTimeout {
		return false
	}
	camera, _ := x.control.GetCamera(cameraID)
	live := x.cameras.GetStatus(ctx, &camera)
	return live.IsReported && live.Status.State == cluster.CameraOffline &&
		!hasVideoAfter(live.Status, coverage.AcknowledgedUntil)
}

// maxSessionOffset bounds the difference between the times that two sessions give one frame, on a usual link.
const maxSessionOffset = 100 * time.Millisecond

// hasVideoAfter reports whether the owner has received frames after logEnd. After a move, its discarded copy of the log's
// last frame can end slightly later. More discarded video counts, because another node may import it.
func hasVideoAfter(status *cluster.CameraStatus, logEnd clock.Time) bool {
	excess := clock.Interval{Start: logEnd, End: status.ReceivedUntil}
	return excess.End > excess.Start &&
		(excess.End.Sub(excess.Start) > maxSessionOffset || len(clock.SubtractIntervals(excess, status.DiscardedIntervals)) > 0)
}

// checkAcknowledged fails while the camera's owner may have video of interval that is not yet readable.
func (x *recordingIndex) checkAcknowledged(call *request, interval clock.Interval, coverage videolog.Coverage) error {
	if coverage.AcknowledgedUntil >= interval.End || interval.Start == interval.End {
		return nil
	}
	start := max(coverage.AcknowledgedUntil, interval.Start)
	live := x.cameras.GetStatus(call, &call.camera)
	// Without a published gap, the rest of interval is still on the camera's link.
	isPending := hasVideoAfter(live.Status, start) || live.Status.State == cluster.CameraRecording ||
		live.Status.IsGapTentative
	if live.IsReported && isPending || !live.IsReported && x.feed.IsSilent(call.camera.Owner) {
		return newPendingVideoProblem(call.camera.ID, start)
	}
	return nil
}

// storedVideo is what the record nodes have of an interval.
type storedVideo struct {
	videolog.Coverage
	// pendingHoles are the parts of the interval that a capture node may still fill.
	pendingHoles []clock.Interval
	// pendingError is nil if there are none.
	pendingError error
}

// findStoredVideo must precede the read of interval, because video can be acknowledged between the two. It waits for
// the import that follows a recent change of owner.
func (x *recordingIndex) findStoredVideo(call *request, interval clock.Interval) (storedVideo, error) {
	x.waitForRecorded(call, call.camera.ID, interval)
	for {
		stored, isImporting, err := x.readStoredVideo(call, interval)
		if !isImporting || !concurrency.Sleep(call, inFlightPollInterval) {
			return stored, err
		}
	}
}

func (x *recordingIndex) readStoredVideo(call *request, interval clock.Interval) (stored storedVideo, isImporting bool, err error) {
	ctx, cancel := context.WithTimeout(call, defaultRouteTimeout)
	defer cancel()
	if stored.Coverage, err = x.reader.ListRuns(ctx, call.camera.ID, interval); err != nil {
		return stored, false, err
	}
	if stored.pendingError = x.checkAcknowledged(call, interval, stored.Coverage); stored.pendingError != nil {
		tailStart := max(stored.AcknowledgedUntil, interval.Start)
		stored.pendingHoles, interval.End = []clock.Interval{{Start: tailStart, End: interval.End}}, tailStart
	}
	if holes := x.listPendingHoles(ctx, call.camera.ID, interval, stored.Coverage); len(holes) > 0 {
		stored.pendingHoles = append(holes, stored.pendingHoles...)
		stored.pendingError = newPendingVideoProblem(call.camera.ID, holes[0].Start)
		isImporting = x.env.Clock.Now().Sub(holes[0].End) < importWait
	}
	return stored, isImporting, nil
}

// convertAbsence replaces mp4mux.ErrNoFrames while video of the interval may be pending.
func (v storedVideo) convertAbsence(err error) error {
	if errors.Is(err, mp4mux.ErrNoFrames) {
		return cmp.Or(v.pendingError, err)
	}
	return err
}
