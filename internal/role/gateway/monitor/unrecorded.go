package monitor

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	kindNotRecording = "cameras_not_recording"
	// coveragePollInterval is longer than pollInterval, because each poll asks every capture node.
	coveragePollInterval = maxFailoverDuration / 2
)

type siteCamera struct{ site, id string }

// unrecordedTracker turns successive coverages into health events, one for the changes of each site.
type unrecordedTracker struct {
	firstSeen map[siteCamera]time.Time
	announced map[siteCamera]bool
}

// AnnounceUnrecorded calls onHealth when cameras have not been recorded for longer than a failover takes, and when that
// ends, until ctx ends. While isCutOff, the silence of all capture nodes says nothing about the cameras. A gateway that
// reaches some cannot tell a partition from the failure of the other machines, so it announces the outage.
func (c *Cameras) AnnounceUnrecorded(ctx context.Context, isCutOff func() bool, onHealth func(api.Health)) {
	announceUnrecorded(ctx, c.findUnrecorded, func() bool { return isCutOff() && !c.reachesCaptureNode(ctx) }, onHealth)
}

// findUnrecorded returns a coverage that has only a group for each camera that is not recorded. Every gateway calls it all
// the time, so it does not read the cameras' statuses.
func (c *Cameras) findUnrecorded() (coverage api.Coverage) {
	all := c.List()
	admitted := make([]*cluster.Camera, 0, len(all))
	for index := range all {
		if all[index].RemovedAt == 0 {
			admitted = append(admitted, &all[index])
		}
	}
	for _, camera := range c.collectStatuses(context.Background(), admitted, reportKey{onlyRecording: true}) {
		if camera.Status.State != cluster.CameraRecording {
			coverage.Groups = append(coverage.Groups, api.CoverageGroup{Site: camera.Spec.Site, Kind: api.NotRecording, Cameras: []string{camera.ID}})
		}
	}
	coverage.Time = c.clock.Now().Std()
	return coverage
}

// reachesCaptureNode reports whether any capture node answers, even one without cameras.
func (c *Cameras) reachesCaptureNode(ctx context.Context) bool {
	var fetches []*reportFetch
	for _, node := range c.control.ListNodes(cluster.RoleCapture) {
		fetches = append(fetches, c.reports.startFetch(reportKey{node: node.Name, onlyRecording: true}))
	}
	return slices.ContainsFunc(fetches, func(fetch *reportFetch) bool { return fetch.waitForReport(ctx) != nil })
}

func announceUnrecorded(ctx context.Context, getCoverage func() api.Coverage, isCutOff func() bool,
	onHealth func(api.Health)) {
	var tracker unrecordedTracker
	for concurrency.Sleep(ctx, coveragePollInterval) {
		coverage := getCoverage()
		if isCutOff() {
			tracker.firstSeen = nil
			continue
		}
		for _, change := range tracker.update(coverage) {
			onHealth(change)
		}
	}
}

func (t *unrecordedTracker) update(coverage api.Coverage) []api.Health {
	previous := *t
	t.firstSeen, t.announced = map[siteCamera]time.Time{}, map[siteCamera]bool{}
	for _, group := range coverage.Groups {
		if group.Kind != api.NotRecording {
			continue
		}
		for _, id := range group.Cameras {
			camera := siteCamera{group.Site, id}
			t.firstSeen[camera] = cmp.Or(previous.firstSeen[camera], coverage.Time)
			if previous.announced[camera] || coverage.Time.Sub(t.firstSeen[camera]) >= maxFailoverDuration {
				t.announced[camera] = true
			}
		}
	}
	return append(describeDifference(previous.announced, t.announced, api.Health{Time: coverage.Time, Healthy: true}),
		describeDifference(t.announced, previous.announced, api.Health{Time: coverage.Time})...)
}

// describeDifference returns a copy of template for each site that has cameras which are not in excluded.
func describeDifference(cameras, excluded map[siteCamera]bool, template api.Health) (changes []api.Health) {
	idsBySite := map[string][]string{}
	for camera := range cameras {
		if !excluded[camera] {
			idsBySite[camera.site] = append(idsBySite[camera.site], camera.id)
		}
	}
	for _, site := range slices.Sorted(maps.Keys(idsBySite)) {
		template.Kind, template.Site, template.Cameras = kindNotRecording, site, idsBySite[site]
		changes = append(changes, describeGroup(template, "not recorded: see `faircam camera list --failing`"))
	}
	return changes
}
