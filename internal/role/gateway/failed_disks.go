package gateway

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
	"github.com/faircam/faircam/internal/videolog"
)

// A running node lists the video of a failed disk from memory, because it may still be readable. Playback tries it, but
// the lists do not call it stored once control has found no other copy.

// listFailedIntervals returns the camera's losses if a member of epoch has a failed disk. Without one, a loss whose video
// is listed is about to be withdrawn.
func (x *recordingIndex) listFailedIntervals(camera *cluster.Camera, epochNumber uint32) (intervals []clock.Interval) {
	if len(camera.Losses) == 0 {
		return nil
	}
	epoch, _ := camera.GetEpoch(epochNumber)
	if !slices.ContainsFunc(epoch.Nodeset, func(name string) bool {
		member, _ := x.control.GetNode(name)
		return member.Capacity.HasFailedDisk
	}) {
		return nil
	}
	for _, loss := range camera.Losses {
		if loss.Cause == cluster.CauseDataLost {
			intervals = append(intervals, loss.Interval)
		}
	}
	return intervals
}

// excludeFailedVideo moves the lost parts of log.Runs to log.Unreadable.
func (x *recordingIndex) excludeFailedVideo(camera *cluster.Camera, log *gapindex.Log) {
	if len(camera.Losses) == 0 {
		return
	}
	var runs []segment.Run
	for _, run := range log.Runs {
		stored := clock.SubtractIntervals(run.Interval(), x.listFailedIntervals(camera, run.Epoch))
		for _, lost := range clock.SubtractIntervals(run.Interval(), stored) {
			log.Unreadable = append(log.Unreadable, gapindex.Gap{Interval: lost, Cause: cluster.CauseDataLost})
		}
		for _, part := range stored {
			run.Start, run.End = part.Start, part.End
			runs = append(runs, run)
		}
	}
	log.Runs = runs
	slices.SortFunc(log.Unreadable, func(a, b gapindex.Gap) int { return cmp.Compare(a.Start, b.Start) })
}

// checkNoneIsOnFailedDisks fails if the only copies of one of segments are on failed disks.
func (x *recordingIndex) checkNoneIsOnFailedDisks(camera *cluster.Camera, segments []videolog.SegmentInfo) error {
	for _, info := range segments {
		if slices.ContainsFunc(x.listFailedIntervals(camera, info.Epoch), info.Interval().Overlaps) {
			return newProblem(http.StatusServiceUnavailable, "the video of camera %q at %s is only on failed disks: see "+
				"GET /losses, and request an interval without it", camera.ID, info.Start)
		}
	}
	return nil
}
