package monitor

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/gateway/cameraspec"
)

// causeAnalysisUnhealthy is the cause of the api.NotAnalyzed groups whose cameras are not blind.
const causeAnalysisUnhealthy = "analysis_unhealthy"

// causeCaptureUnreachable is the cause of the api.UnknownState groups.
const causeCaptureUnreachable = "capture_unreachable"

type groupKey struct {
	site, kind, cause string
}

// GetCoverage returns the coverage of the sites that includesSite accepts. All callers within
// getSummaryAge share one pass over the cameras, unless the view has changed.
func (c *Cameras) GetCoverage(includesSite func(string) bool) api.Coverage {
	coverage := c.getClusterCoverage()
	coverage.Groups = slices.DeleteFunc(slices.Clone(coverage.Groups), func(group api.CoverageGroup) bool {
		return !includesSite(group.Site)
	})
	coverage.Sites = slices.DeleteFunc(slices.Clone(coverage.Sites), func(site api.SiteCoverage) bool {
		return !includesSite(site.Site)
	})
	for _, site := range coverage.Sites {
		coverage.Cameras.Total += site.Total
		coverage.Cameras.Recording += site.Recording
		coverage.Cameras.Analyzable += site.Analyzable
		coverage.Cameras.Analyzed += site.Analyzed
		coverage.Cameras.Unreachable += site.Unreachable
	}
	return coverage
}

func (c *Cameras) getClusterCoverage() api.Coverage {
	c.coverageMutex.Lock()
	defer c.coverageMutex.Unlock()
	revision := c.control.GetRevision()
	if revision == c.coverageRevision && time.Since(c.coverageTime) < c.getSummaryAge() {
		return c.coverage
	}
	c.coverage = c.computeCoverage(c.summarizeCameras(), c.clock.Now())
	c.coverageTime, c.coverageRevision = time.Now(), revision
	return c.coverage
}

// getSummaryAge returns how long the summary of a capture node is reused.
func (c *Cameras) getSummaryAge() time.Duration {
	return max(reuseAge, time.Duration(c.ownerCount.Load())*time.Second/maxSummaryRate)
}

// summarizeCameras returns the admitted cameras. The statuses of those without a problem have only their states.
func (c *Cameras) summarizeCameras() []Camera {
	all := c.List()
	admitted, owners := make([]*cluster.Camera, 0, len(all)), map[string]struct{}{}
	for _, camera := range all {
		if camera.RemovedAt == 0 {
			admitted, owners[camera.Owner] = append(admitted, camera), struct{}{}
		}
	}
	c.ownerCount.Store(int64(len(owners)))
	return c.collectStatuses(context.Background(), admitted, reportKey{isSummary: true}, c.getSummaryAge())
}

// computeCoverage counts each site's cameras and groups those with a problem. A camera is in at most one group:
// one that is not recorded is not listed again as not analyzed.
func (c *Cameras) computeCoverage(cameras []Camera, now clock.Time) api.Coverage {
	coverage := api.Coverage{Time: now.Std(), Groups: []api.CoverageGroup{}, Sites: []api.SiteCoverage{}}
	siteIndexes, groupIndexes, siteDigests := map[string]int{}, map[groupKey]int{}, map[string]uint64{}
	if c.specDigests == nil || len(c.specDigests) > 2*len(cameras) {
		c.specDigests = map[string]specDigest{}
	}
	for _, camera := range cameras {
		site := findOrAppend(&coverage.Sites, siteIndexes, camera.Spec.Site, api.SiteCoverage{Site: camera.Spec.Site})
		c.addToSite(site, camera, now)
		siteDigests[site.Site] += c.getSpecDigest(camera.Camera)
		key, message, since := classifyProblem(camera, now)
		if key.kind == "" {
			continue
		}
		group := findOrAppend(&coverage.Groups, groupIndexes, key, api.CoverageGroup{
			Site: key.site, Kind: key.kind, Cause: key.cause, Message: message,
		})
		group.Cameras = append(group.Cameras, camera.ID)
		if since != 0 && (group.Since == nil || since.Std().Before(*group.Since)) {
			group.Since = api.ConvertOptionalTime(since)
		}
	}
	for site, index := range siteIndexes {
		coverage.Sites[index].CamerasETag = fmt.Sprintf("%016x", siteDigests[site])
	}
	slices.SortFunc(coverage.Sites, func(a, b api.SiteCoverage) int { return cmp.Compare(a.Site, b.Site) })
	slices.SortFunc(coverage.Groups, CompareGroups)
	return coverage
}

var groupKinds = []string{api.NotRecording, api.UnknownState, api.NotAnalyzed}

// CompareGroups orders api.Coverage.Groups.
func CompareGroups(a, b api.CoverageGroup) int {
	return cmp.Or(slices.Index(groupKinds, a.Kind)-slices.Index(groupKinds, b.Kind), len(b.Cameras)-len(a.Cameras), cmp.Compare(a.Site, b.Site),
		cmp.Compare(a.Cause, b.Cause))
}

func (c *Cameras) addToSite(site *api.SiteCoverage, camera Camera, now clock.Time) {
	countCamera(&site.CameraCounts, camera)
	spec, isDisarmed := &camera.Spec, hasDisarmedZone(camera, now)
	isUnscheduled := len(c.ListUnscheduledZones(spec, now)) > 0
	if camera.GetAnalysisState() == api.AnalysisHealthy && !isDisarmed && !isUnscheduled {
		site.Watched++
	}
	if isDisarmed {
		site.DisarmedCameras = append(site.DisarmedCameras, camera.ID)
	}
	if isUnscheduled {
		site.UnscheduledCameras = append(site.UnscheduledCameras, camera.ID)
	}
	if spec.SubURL == "" {
		site.CamerasWithoutSubstream = append(site.CamerasWithoutSubstream, camera.ID)
	}
	if camera.Status.HasPendingCredentials {
		site.CamerasWithPendingCredentials = append(site.CamerasWithPendingCredentials, camera.ID)
	}
}

// specDigest is a camera's term of api.SiteCoverage.CamerasETag at one revision.
type specDigest struct {
	revision int64
	digest   uint64
}

func (c *Cameras) getSpecDigest(camera *cluster.Camera) uint64 {
	cached, found := c.specDigests[camera.ID]
	if spec := &camera.Spec; !found || cached.revision != camera.Revision {
		digest := sha256.Sum256(fmt.Appendf(nil, "%s %q %q %q %v %s %s", camera.ID, spec.Name, cameraspec.RedactURL(spec.MainURL),
			cameraspec.RedactURL(spec.SubURL), spec.BitrateMbps, spec.Priority, spec.Detector))
		cached = specDigest{camera.Revision, binary.BigEndian.Uint64(digest[:])}
		c.specDigests[camera.ID] = cached
	}
	return cached.digest
}

// ListUnscheduledZones returns the indexes of the zones whose schedules do not arm them at now.
func (c *Cameras) ListUnscheduledZones(spec *cluster.CameraSpec, now clock.Time) (zones []int) {
	for zone, settings := range spec.ZoneSettings {
		if !settings.IsScheduled(now.Std(), c.control.GetSiteLocation(spec.Site)) {
			zones = append(zones, zone)
		}
	}
	return zones
}

func hasDisarmedZone(camera Camera, now clock.Time) bool {
	for _, until := range camera.DisarmedUntil {
		if until > now {
			return true
		}
	}
	return false
}

func findOrAppend[Key comparable, T any](items *[]T, indexes map[Key]int, key Key, initial T) *T {
	index, found := indexes[key]
	if !found {
		index = len(*items)
		indexes[key], *items = index, append(*items, initial)
	}
	return &(*items)[index]
}

func countCamera(counts *api.CameraCounts, camera Camera) {
	counts.Total++
	switch camera.Status.State {
	case cluster.CameraRecording:
		counts.Recording++
	case cluster.CameraUnknown:
		counts.Unreachable++
	}
	analysisState := camera.GetAnalysisState()
	if analysisState != api.AnalysisDisabled {
		counts.Analyzable++
	}
	if analysisState == api.AnalysisHealthy {
		counts.Analyzed++
	}
}

// classifyProblem returns a zero key for a camera without a problem.
func classifyProblem(camera Camera, now clock.Time) (key groupKey, message string, since clock.Time) {
	site, status := camera.Spec.Site, camera.Status
	switch {
	case status.State == cluster.CameraUnknown:
		return groupKey{site, api.UnknownState, causeCaptureUnreachable}, status.Message, 0
	case status.State == cluster.CameraSpooling:
		return groupKey{site, api.NotRecording, string(cmp.Or(status.Cause, cluster.CauseStorageUnavailable))},
			cmp.Or(status.Message, "video waits on the capture node for two record nodes: check the record nodes"),
			max(status.Since, now.Add(-status.RecordingLag))
	case status.RecurringCause != "":
		return groupKey{site, api.NotRecording, string(status.RecurringCause)},
			cmp.Or(status.Message, "the camera keeps losing video: read its gaps and warnings"), status.RecurringSince
	case status.State != cluster.CameraRecording:
		return groupKey{site, api.NotRecording, string(cmp.Or(status.Cause, cluster.CauseStarting))}, status.Message,
			status.Since
	case camera.GetAnalysisState() == api.AnalysisUnhealthy:
		return groupKey{site, api.NotAnalyzed, cmp.Or(string(status.Analysis.BlindCause), causeAnalysisUnhealthy)},
			status.Analysis.Message,
			status.Analysis.NewestAnalyzed
	default:
		return groupKey{}, "", 0
	}
}
