package monitor

import (
	"cmp"
	"slices"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// causeAnalysisUnhealthy is the cause of the api.NotAnalyzed groups.
const causeAnalysisUnhealthy = "analysis_unhealthy"

type groupKey struct {
	site, kind, cause string
}

// ComputeCoverage counts cameras and groups those with a problem. A camera is in at most one group:
// one that is not recorded is not listed again as not analyzed.
func ComputeCoverage(cameras []Camera, now clock.Time) api.Coverage {
	coverage := api.Coverage{Time: now.Std(), Groups: []api.CoverageGroup{}, Sites: []api.SiteCoverage{}}
	siteIndexes, groupIndexes := map[string]int{}, map[groupKey]int{}
	for _, camera := range cameras {
		site := findOrAppend(&coverage.Sites, siteIndexes, camera.Spec.Site, api.SiteCoverage{Site: camera.Spec.Site})
		countCamera(&site.CameraCounts, camera)
		countCamera(&coverage.Cameras, camera)
		key, message, since := classifyProblem(camera)
		if key.kind == "" {
			continue
		}
		group := findOrAppend(&coverage.Groups, groupIndexes, key, api.CoverageGroup{Site: key.site, Kind: key.kind, Cause: key.cause, Message: message})
		group.Cameras = append(group.Cameras, camera.ID)
		if since != 0 && (group.Since == nil || since.Std().Before(*group.Since)) {
			group.Since = api.ConvertOptionalTime(since)
		}
	}
	slices.SortFunc(coverage.Sites, func(a, b api.SiteCoverage) int { return cmp.Compare(a.Site, b.Site) })
	slices.SortFunc(coverage.Groups, func(a, b api.CoverageGroup) int {
		return cmp.Or(cmp.Compare(b.Kind, a.Kind), len(b.Cameras)-len(a.Cameras), cmp.Compare(a.Site, b.Site), cmp.Compare(a.Cause, b.Cause))
	})
	return coverage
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
	if camera.Status.State == cluster.CameraRecording {
		counts.Recording++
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
func classifyProblem(camera Camera) (key groupKey, message string, since clock.Time) {
	site, status := camera.Spec.Site, camera.Status
	switch {
	case status.State == cluster.CameraSpooling:
		return groupKey{site, api.NotRecording, string(cmp.Or(status.Cause, cluster.CauseStorageUnavailable))},
			cmp.Or(status.Message, "video waits on the capture node for two record nodes: check the record nodes"), status.Since
	case status.State != cluster.CameraRecording:
		return groupKey{site, api.NotRecording, string(cmp.Or(status.Cause, cluster.CauseStarting))}, status.Message, status.Since
	case camera.GetAnalysisState() == api.AnalysisUnhealthy:
		return groupKey{site, api.NotAnalyzed, causeAnalysisUnhealthy}, status.Analysis.Message, status.Analysis.NewestAnalyzed
	default:
		return groupKey{}, "", 0
	}
}
