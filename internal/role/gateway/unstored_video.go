package gateway

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/gateway/video"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	unstoredVideoTimeout       = 3 * time.Second
	unstoredVideoRetryInterval = 100 * time.Millisecond
)

// listPendingHoles returns the parts of interval that coverage lacks, and of which a capture node may still store video.
func (x *recordingIndex) listPendingHoles(ctx context.Context, cameraID string, interval clock.Interval,
	coverage videolog.Coverage) []clock.Interval {
	occupied := video.JoinRuns(coverage.Runs, interval)
	for _, missing := range coverage.Missing {
		occupied = append(occupied, missing.Interval)
	}
	holes := clock.SubtractIntervals(interval, clock.MergeIntervals(occupied))
	if len(holes) == 0 {
		return nil
	}
	camera, _ := x.control.GetCamera(cameraID)
	names := listPossibleHolders(&camera)
	replies := make([][]clock.Interval, len(names))
	var queries sync.WaitGroup
	for index, name := range names {
		queries.Go(func() { replies[index] = x.fetchUnstoredIntervals(ctx, &camera, name) })
	}
	queries.Wait()
	unstored := slices.Concat(replies...)
	return slices.DeleteFunc(holes, func(hole clock.Interval) bool { return !slices.ContainsFunc(unstored, hole.Overlaps) })
}

// listPossibleHolders returns the capture nodes that have or had a session of camera.
func listPossibleHolders(camera *cluster.Camera) []string {
	names := []string{camera.Owner, camera.Standby, camera.Candidate, camera.LastMove.From}
	for _, epoch := range camera.Epochs {
		names = append(names, epoch.Owner)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// fetchUnstoredIntervals returns the times of which the named node may have unstored video of camera. If it neither replies
// nor is presumed dead within unstoredVideoTimeout, those are the times at which other nodes took over its epochs.
func (x *recordingIndex) fetchUnstoredIntervals(ctx context.Context, camera *cluster.Camera, name string) []clock.Interval {
	ctx, cancel := context.WithTimeout(ctx, unstoredVideoTimeout)
	defer cancel()
	takeovers := listTakeovers(camera, name)
	intervals, err := backoff.Retry(ctx, func() ([]clock.Interval, error) {
		if x.isPresumedDead(name) {
			return nil, nil
		}
		intervals, err := x.cameras.FetchUnstoredIntervals(ctx, camera.ID, name)
		if len(takeovers) == 0 {
			return intervals, nil
		}
		return intervals, err
	}, backoff.WithBackOff(backoff.NewConstantBackOff(unstoredVideoRetryInterval)))
	if err == nil || x.isPresumedDead(name) {
		return intervals
	}
	return takeovers
}

// listTakeovers returns the times between the end of each epoch of the named node and its seal by another.
func listTakeovers(camera *cluster.Camera, name string) (intervals []clock.Interval) {
	written := slices.DeleteFunc(slices.Clone(camera.Epochs), func(epoch cluster.Epoch) bool { return epoch.Import })
	for index, epoch := range written {
		if epoch.Owner == name && epoch.Seal != nil && index+1 < len(written) && written[index+1].Owner != name {
			start := epoch.Seal.End
			if epoch.Seal.LastSequence == 0 {
				start = epoch.OpenedAt
			}
			intervals = append(intervals, clock.Interval{Start: start, End: max(epoch.Seal.SealedAt, start+1)})
		}
	}
	return intervals
}

// isPresumedDead reports whether no node is known to hear the named capture node. Its video may never arrive, so reads of
// acknowledged video do not wait for it.
func (x *recordingIndex) isPresumedDead(name string) bool {
	node, found := x.control.GetNode(name)
	return !found || node.IsDeclaredDead() || x.feed.IsSilent(name) && (node.DownSince != 0 || !x.control.IsConnected())
}

func newPendingVideoProblem(cameraID string, start clock.Time) error {
	return newProblem(http.StatusServiceUnavailable,
		"the video of camera %q from %s has not reached the record nodes yet: retry, or use that time as end", cameraID, start)
}
