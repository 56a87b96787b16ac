package hub

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
)

// importCoverage returns the part of a cell's coverage that is about its own cameras, or nil if it is invalid.
func importCoverage(cellName string, encoded []byte) *api.Coverage {
	var coverage api.Coverage
	if json.Unmarshal(encoded, &coverage) != nil {
		return nil
	}
	isForeign := func(id string) bool { return !federation.IsCameraOf(cellName, id) }
	for index := range coverage.Groups {
		coverage.Groups[index].Cameras = slices.DeleteFunc(coverage.Groups[index].Cameras, isForeign)
	}
	coverage.Groups = slices.DeleteFunc(coverage.Groups, func(group api.CoverageGroup) bool { return len(group.Cameras) == 0 })
	for index := range coverage.Sites {
		for _, ids := range listCameraLists(&coverage.Sites[index]) {
			*ids = slices.DeleteFunc(*ids, isForeign)
		}
	}
	return &coverage
}

func listCameraLists(site *api.SiteCoverage) []*[]string {
	return []*[]string{
		&site.UnscheduledCameras, &site.CamerasWithPendingCredentials, &site.DisarmedCameras, &site.CamerasWithoutSubstream,
	}
}

func addCounts(total *api.CameraCounts, part api.CameraCounts) {
	total.Total, total.Recording = total.Total+part.Total, total.Recording+part.Recording
	total.Analyzable, total.Analyzed = total.Analyzable+part.Analyzable, total.Analyzed+part.Analyzed
	total.Unreachable += part.Unreachable
}

// getCoverage returns the cell's coverage and true or, if this gateway does not hear it, its last known cameras as not
// analyzed: none of their alerts arrives, and nothing says whether they are recorded.
func (l *link) getCoverage() (_ api.Coverage, isKnown bool) {
	summary, state := l.summary.Load(), l.checkContact()
	if state.IsConnected && summary.coverage != nil {
		return *summary.coverage, true
	}
	var unknown api.Coverage
	for site, ids := range summary.siteCameras {
		counts := api.CameraCounts{Total: len(ids), Unreachable: len(ids)}
		for _, id := range ids {
			if summary.cameras[id].HasSubstream {
				counts.Analyzable++
			}
		}
		unknown.Sites = append(unknown.Sites, api.SiteCoverage{Site: site, CameraCounts: counts, CamerasETag: api.CauseCellUnreachable})
		unknown.Groups = append(unknown.Groups, api.CoverageGroup{
			Site: site, Kind: api.NotAnalyzed, Cause: api.CauseCellUnreachable, Cameras: ids,
			Since:   api.ConvertOptionalTime(state.LastContact),
			Message: fmt.Sprintf("the hub does not hear cell %s, so only the cell's own console can show these cameras", l.name),
		})
	}
	return unknown, false
}

// AddCoverage returns own, the coverage of the hub's cameras, together with that of grant's sites in the cells.
func (s *Service) AddCoverage(own api.Coverage, grant auth.Grant) api.Coverage {
	if !s.HasCells() {
		return own
	}
	for _, cell := range s.listLinks() {
		if !cell.isVisibleTo(grant) {
			continue
		}
		coverage, isKnown := cell.getCoverage()
		if !isKnown {
			own.UnreachableCells = append(own.UnreachableCells, cell.name)
		}
		for _, group := range coverage.Groups {
			if grant.HasSite(group.Site) {
				own.Groups = append(own.Groups, group)
			}
		}
		for _, site := range coverage.Sites {
			if grant.HasSite(site.Site) {
				own.Sites = append(own.Sites, site)
				addCounts(&own.Cameras, site.CameraCounts)
			}
		}
	}
	own.Sites = mergeSites(own.Sites)
	slices.SortStableFunc(own.Groups, monitor.CompareGroups)
	return own
}

// mergeSites returns one item for each site, since several cells can have cameras of one.
func mergeSites(sites []api.SiteCoverage) []api.SiteCoverage {
	slices.SortStableFunc(sites, func(a, b api.SiteCoverage) int { return strings.Compare(a.Site, b.Site) })
	merged := sites[:0]
	for _, site := range sites {
		if len(merged) == 0 || merged[len(merged)-1].Site != site.Site {
			merged = append(merged, site)
			continue
		}
		total := &merged[len(merged)-1]
		addCounts(&total.CameraCounts, site.CameraCounts)
		total.Watched += site.Watched
		total.CamerasETag = hex.EncodeToString(federation.HashSecret(total.CamerasETag + " " + site.CamerasETag)[:8])
		for index, ids := range listCameraLists(total) {
			*ids = slices.Concat(*ids, *listCameraLists(&site)[index])
		}
	}
	return merged
}

// ListCellNames returns the cells that may have cameras of grant's sites, in the order of their cameras' IDs.
func (s *Service) ListCellNames(grant auth.Grant) (names []string) {
	for _, cell := range s.listLinks() {
		if cell.isVisibleTo(grant) {
			names = append(names, cell.name)
		}
	}
	return names
}

// ListSitesOfCell returns the sites that have cameras or a time zone in the named cell, as of its latest summary.
func (s *Service) ListSitesOfCell(name string) (sites []api.Site, _ error) {
	cell := s.getLink(name)
	if err := s.CheckReachable(name); err != nil || cell == nil {
		return nil, err
	}
	summary := cell.summary.Load()
	if summary.cameras == nil {
		return nil, newUnreachableProblem(name, "it has not sent its cameras yet")
	}
	for site, ids := range summary.siteCameras {
		sites = append(sites, api.Site{Name: site, TimeZone: summary.timeZones[site], CameraCount: len(ids)})
	}
	for site, timeZone := range summary.timeZones {
		if summary.siteCameras[site] == nil {
			sites = append(sites, api.Site{Name: site, TimeZone: timeZone})
		}
	}
	return sites, nil
}
