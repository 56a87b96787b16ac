package monitor

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	kindNotRecording = "cameras_not_recording"
	kindUnknown      = "cameras_unknown"
	// coveragePollInterval is longer than pollInterval, because each poll asks every capture node.
	coveragePollInterval = maxFailoverDuration / 2
)

// cameraProblems describes the problem of the cameras in the coverage groups of each kind.
var cameraProblems = []struct{ groupKind, kind, condition string }{
	{api.NotRecording, kindNotRecording, "not recorded: see `faircam camera list --failing`"},
	{api.UnknownState, kindUnknown, "beyond this gateway's reach, and may not be recorded: see `faircam camera list --failing`, or another gateway"},
}

type siteCamera struct{ site, id string }

// unrecordedTracker turns successive coverages into health events, one for the changes of each site.
type unrecordedTracker struct {
	firstSeen map[siteCamera]time.Time
	announced map[siteCamera]string // the kind of the camera's group
}

// AnnounceUnrecorded calls onHealth when cameras have not been recorded for longer than a failover takes, and when that
// ends, until ctx ends. While isCutOff, the silence of all capture nodes says nothing about the cameras. A gateway that
// reaches some cannot tell a partition from the failure of the other machines, so it announces their cameras as unknown.
func (c *Cameras) AnnounceUnrecorded(ctx context.Context, isCutOff func() bool, onHealth func(api.Health)) {
	announceUnrecorded(ctx, c.findUnrecorded, func() bool { return isCutOff() && !c.reachesCaptureNode(ctx) }, onHealth)
}

// findUnrecorded returns a coverage that has only a group for each camera that is not known to be recorded.
func (c *Cameras) findUnrecorded() (coverage api.Coverage) {
	for _, camera := range c.summarizeCameras() {
		group := api.CoverageGroup{Site: camera.Spec.Site, Kind: api.NotRecording}
		if camera.Status.State == cluster.CameraUnknown {
			group.Kind = api.UnknownState
		}
		if camera.Status.State != cluster.CameraRecording {
			group.Cameras = []string{camera.ID}
			coverage.Groups = append(coverage.Groups, group)
		}
	}
	coverage.Time = c.clock.Now().Std()
	return coverage
}

// reachesCaptureNode reports whether any capture node answers, even one without cameras.
func (c *Cameras) reachesCaptureNode(ctx context.Context) bool {
	var fetches []*reportFetch
	for _, node := range c.control.ListNodes(cluster.RoleCapture) {
		fetches = append(fetches, c.reports.startFetch(reportKey{node: node.Name, isSummary: true}, c.getSummaryAge()))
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
	t.firstSeen, t.announced = map[siteCamera]time.Time{}, map[siteCamera]string{}
	for _, group := range coverage.Groups {
		for _, id := range group.Cameras {
			camera := siteCamera{group.Site, id}
			t.firstSeen[camera] = cmp.Or(previous.firstSeen[camera], coverage.Time)
			if previous.announced[camera] != "" || coverage.Time.Sub(t.firstSeen[camera]) >= maxFailoverDuration {
				t.announced[camera] = group.Kind
			}
		}
	}
	return append(describeDifference(previous.announced, t.announced, api.Health{Time: coverage.Time, Healthy: true}),
		describeDifference(t.announced, previous.announced, api.Health{Time: coverage.Time})...)
}

// describeDifference returns a copy of template for each problem and site with cameras that lack that problem in excluded.
func describeDifference(groupKinds, excluded map[siteCamera]string, template api.Health) (changes []api.Health) {
	for _, problem := range cameraProblems {
		idsBySite := map[string][]string{}
		for camera, groupKind := range groupKinds {
			if groupKind == problem.groupKind && excluded[camera] != groupKind {
				idsBySite[camera.site] = append(idsBySite[camera.site], camera.id)
			}
		}
		for _, site := range slices.Sorted(maps.Keys(idsBySite)) {
			template.Kind, template.Site, template.Cameras = problem.kind, site, idsBySite[site]
			changes = append(changes, describeGroup(template, problem.condition))
		}
	}
	return changes
}

// AddCoverage sets the status's camera counts, and adds a problem for the cameras that have not been recorded for
// longer than a failover takes, and one for those whose state is unknown.
func AddCoverage(status *api.Status, coverage api.Coverage) {
	status.Cameras = coverage.Cameras
	for _, described := range cameraProblems {
		problem, count := api.Health{Time: status.Time, Kind: described.kind}, 0
		for _, group := range coverage.Groups {
			if group.Kind == described.groupKind && (group.Since == nil || status.Time.Sub(*group.Since) > maxFailoverDuration) {
				count += len(group.Cameras)
				if group.Since != nil && group.Since.Before(problem.Time) {
					problem.Time = *group.Since
				}
			}
		}
		if count > 0 {
			problem.Message = fmt.Sprintf("%d of %d cameras are %s", count, coverage.Cameras.Total, described.condition)
			status.Problems, status.Healthy = append(slices.Clone(status.Problems), problem), false
		}
	}
}
