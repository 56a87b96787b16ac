package volume

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
)

const (
	// peerQueryShare is the available share of a disk below which peers are asked, ahead of the eviction of excess.
	peerQueryShare = 2 * excessEvictionShare
	// usageRunsPerRetention sets the duration up to which ListUsageRuns joins extents.
	usageRunsPerRetention = 256
)

// UsageRun says that a camera has sent at least Bytes within Interval.
type UsageRun struct {
	Interval clock.Interval `cbor:"1,keyasint"`
	Bytes    int64          `cbor:"2,keyasint"`
}

// usageSummary is a camera's video on this node, and by how much that exceeds its bitrate.
type usageSummary struct {
	runs        []UsageRun
	excessBytes float64
}

// listLocalUsage returns a run for each extent, by camera. The caller holds Store.mutex.
func (s *Store) listLocalUsage() map[string][]UsageRun {
	usage := map[string][]UsageRun{}
	for key, t := range s.streams {
		for _, e := range t.extents {
			usage[key.camera] = append(usage[key.camera], UsageRun{e.getRun().Interval(), int64(e.bytes)})
		}
	}
	return usage
}

// selectDisjointRuns returns the runs within a retention of the newest, newest first. It omits those that overlap a newer
// one, which may be another copy of the same video.
func selectDisjointRuns(runs []UsageRun, retention time.Duration) (disjoint []UsageRun) {
	slices.SortFunc(runs, func(a, b UsageRun) int { return cmp.Compare(b.Interval.End, a.Interval.End) })
	countedStart := clock.MaxTime
	for _, run := range runs {
		if run.Interval.Start >= runs[0].Interval.End.Add(-retention) && run.Interval.End <= countedStart {
			disjoint, countedStart = append(disjoint, run), run.Interval.Start
		}
	}
	return disjoint
}

// ListUsageRuns returns this node's video of the given cameras, and of those whose video here averages above their bitrate.
// It can lack the last maintenanceInterval. The caller must not modify the runs.
func (s *Store) ListUsageRuns(cameras []string) map[string][]UsageRun {
	usage, sortedCameras := map[string][]UsageRun{}, slices.Sorted(slices.Values(cameras))
	for camera, summary := range s.getUsageSummaries() {
		if _, isRequested := slices.BinarySearch(sortedCameras, camera); isRequested || summary.excessBytes > 0 {
			usage[camera] = summary.runs
		}
	}
	return usage
}

// getUsageSummaries scans the extents at most once per maintenanceInterval. All peers ask at about the same time, and
// writes wait for each scan.
func (s *Store) getUsageSummaries() map[string]usageSummary {
	s.usageMutex.Lock()
	defer s.usageMutex.Unlock()
	if s.usageSummaries == nil {
		s.usageSummaries = s.summarizeUsage()
		time.AfterFunc(maintenanceInterval, func() {
			s.usageMutex.Lock()
			defer s.usageMutex.Unlock()
			s.usageSummaries = nil
		})
	}
	return s.usageSummaries
}

func (s *Store) summarizeUsage() map[string]usageSummary {
	s.mutex.Lock()
	policy, local := s.policy, s.listLocalUsage()
	s.mutex.Unlock()
	summaries := map[string]usageSummary{}
	if policy == nil {
		return summaries
	}
	for camera, runs := range local {
		var joined []UsageRun
		var excessBytes float64
		for _, run := range selectDisjointRuns(runs, policy.Retention) {
			excessBytes += float64(run.Bytes) -
				addTolerance(policy.BytesPerSecond[camera])*run.Interval.End.Sub(run.Interval.Start).Seconds()
			if last := len(joined) - 1; last >= 0 &&
				joined[last].Interval.End.Sub(run.Interval.Start) <= policy.Retention/usageRunsPerRetention {
				joined[last].Interval.Start, joined[last].Bytes = run.Interval.Start, joined[last].Bytes+run.Bytes
			} else {
				joined = append(joined, run)
			}
		}
		summaries[camera] = usageSummary{joined, excessBytes}
	}
	return summaries
}

// FollowPeerUsage counts the other nodes' video towards each camera's budget while a disk is nearly full, until ctx ends.
// queryPeers returns the results of their ListUsageRuns. One that is missing or old only lowers the count.
func (s *Store) FollowPeerUsage(ctx context.Context, queryPeers func(cameras []string) []map[string][]UsageRun) {
	for delay := maintenanceInterval; concurrency.Sleep(ctx, delay); {
		s.mutex.Lock()
		policy, cameras := s.policy, slices.Collect(maps.Keys(s.peerUsage))
		isNeeded := slices.ContainsFunc(s.disks, func(d *disk) bool { return d.started && d.isBelowShare(peerQueryShare) })
		s.mutex.Unlock()
		usage := map[string][]UsageRun{}
		if delay = maintenanceInterval; isNeeded {
			delay = max(delay, policy.Retention/excessScansPerRetention)
			for _, answer := range queryPeers(slices.AppendSeq(cameras, maps.Keys(s.ListUsageRuns(nil)))) {
				for camera, runs := range answer {
					usage[camera] = append(usage[camera], runs...)
				}
			}
		}
		s.mutex.Lock()
		s.peerUsage = usage
		s.mutex.Unlock()
	}
}
