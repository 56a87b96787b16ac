package gateway

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/escalation"
)

func (s *cameraService) addSiteRoutes(routes *router) {
	addRoute(routes, route{
		id: "list_sites", method: http.MethodGet, path: "/sites", role: auth.RoleViewer,
		readsView: true,
		summary:   "List the sites that have cameras or a time zone, ordered by name",
	}, s.listSites)
	addRoute(routes, route{
		id: "put_site", method: http.MethodPut, path: "/sites/{name}", role: auth.RoleAdmin, needsAllSites: true,
		summary: "Set a site's time zone, or the time after which its open alerts escalate",
	}, s.putSite)
	addRoute(routes, route{
		id: "delete_site", method: http.MethodDelete, path: "/sites/{name}", role: auth.RoleAdmin, needsAllSites: true,
		summary: "Remove a site's time zone and escalation limit; its cameras stay",
	}, s.deleteSite)
}

// SitePath names one site.
type SitePath struct {
	Name string `path:"name" maxLength:"200" doc:"The site field of the cameras."`
}

type putSiteInput struct {
	SitePath
	Body api.Site
}

func (s *cameraService) listSites(call *request, input *PartialQuery) (*jsonReply[api.Page[api.Site]], error) {
	sites := s.collectSites()
	page := api.Page[api.Site]{Items: []api.Site{}}
	for _, name := range s.proxy.hub.ListCellNames(call.principal.Grant) {
		cellSites, err := s.proxy.hub.ListSitesOfCell(name)
		if err != nil && !input.Partial {
			return nil, explainOmission(name, err)
		} else if err != nil {
			page.UnreachableCells = append(page.UnreachableCells, name)
		}
		for _, site := range cellSites {
			site.CameraCount, site.EscalateAfterSeconds = site.CameraCount+sites[site.Name].CameraCount, sites[site.Name].EscalateAfterSeconds
			sites[site.Name] = site // The cell's time zone is the one that its schedules use.
		}
	}
	for _, name := range slices.Sorted(maps.Keys(sites)) {
		if name != "" && call.principal.HasSite(name) {
			page.Items = append(page.Items, sites[name])
		}
	}
	return replyWith(page)
}

func (s *cameraService) collectSites() map[string]api.Site {
	sites := map[string]api.Site{}
	for _, document := range s.control.ListDocuments(controlclient.SiteTimeZoneKind) {
		sites[document.Key] = api.Site{Name: document.Key, TimeZone: string(document.Value)}
	}
	for _, camera := range s.cameras.List() {
		if name := camera.Spec.Site; camera.RemovedAt == 0 {
			sites[name] = api.Site{Name: name, TimeZone: sites[name].TimeZone, CameraCount: sites[name].CameraCount + 1}
		}
	}
	for name, seconds := range escalation.ListLimits(s.control) {
		site := sites[name]
		site.Name, site.EscalateAfterSeconds = name, &seconds
		sites[name] = site
	}
	return sites
}

func (s *cameraService) putSite(call *request, input *putSiteInput) (*jsonReply[api.Site], error) {
	name, zoneName := strings.TrimSpace(input.Name), strings.TrimSpace(input.Body.TimeZone)
	location, err := time.LoadLocation(zoneName)
	limit := input.Body.EscalateAfterSeconds
	// These names load, but mean UTC or the time zone of whichever machine loads them.
	if err != nil || slices.Contains([]string{"Local", "localtime", "posixrules"}, zoneName) || zoneName == "" && limit == nil {
		return nil, newFieldProblem("body.time_zone", input.Body.TimeZone, "use an IANA name, such as Asia/Jakarta or UTC")
	}
	if limit != nil {
		call.auditDetail = fmt.Sprint("escalate_after_seconds=", *limit)
		if err := s.setEscalationLimit(call, name, *limit); err != nil {
			return nil, err
		}
	}
	if zoneName != "" {
		call.auditDetail = strings.TrimSpace("time_zone=" + zoneName + " " + call.auditDetail)
		if err := s.control.SetSiteLocation(call, name, location); err != nil {
			return nil, err
		}
	}
	cellCameraCount, err := s.changeSiteInCells(call, name, input.Body)
	site := s.collectSites()[name]
	site.Name, site.CameraCount = name, site.CameraCount+cellCameraCount
	return &jsonReply[api.Site]{Body: site}, err
}

func (s *cameraService) setEscalationLimit(call *request, site string, seconds int) error {
	if seconds == 0 {
		if err := s.control.SyncView(call); err != nil {
			return err
		}
		return s.deleteEscalationLimit(call, site)
	} else if err := s.control.RequireClusterVersion(cluster.FormatVersion3, "escalate_after_seconds"); err != nil {
		return err
	} else if err := s.directory.checkSiteSpellings([]string{site}, func(int) string { return "path.name" }); err != nil {
		return err
	}
	_, err := s.control.PutDocument(call, escalation.LimitKind, site, strconv.AppendInt(nil, int64(seconds), 10), controlclient.AnyRevision)
	return err
}

// deleteEscalationLimit requires a current view.
func (s *cameraService) deleteEscalationLimit(call *request, site string) error {
	if _, exists := s.control.GetDocument(escalation.LimitKind, site); !exists {
		return nil
	}
	_, err := s.control.PutDocument(call, escalation.LimitKind, site, []byte("0"), controlclient.AnyRevision)
	return err
}

// changeSiteInCells repeats the call in each cell that has had a camera of the site, and returns their number of cameras.
func (s *cameraService) changeSiteInCells(call *request, site string, body any) (cameraCount int, _ error) {
	for _, name := range s.proxy.hub.ListCellNames(auth.Grant{Sites: []string{site}}) {
		cellCall := *call
		cellCall.cell = name
		changed, _, err := repeatInCell[api.Site](s.proxy, &cellCall, body)
		if err != nil {
			problem := *convertError(err)
			problem.Detail = fmt.Sprintf("site %q is not changed in cell %q: %s", site, name, problem.Detail)
			return 0, &problem
		}
		cameraCount += changed.CameraCount
		_ = s.proxy.hub.RefreshCameras(call, name) // Otherwise the next heartbeat has the same effect.
	}
	return cameraCount, nil
}

func (s *cameraService) deleteSite(call *request, input *SitePath) (*noContent, error) {
	if err := s.control.SyncView(call); err != nil {
		return nil, err
	}
	scheduled := s.directory.selectCameras(call, func(camera *cluster.Camera) bool {
		return camera.RemovedAt == 0 && camera.Spec.Site == input.Name && camera.Spec.HasSchedule()
	})
	if len(scheduled) > 0 {
		return nil, newProblem(http.StatusConflict,
			"%d cameras of site %q, such as %q, have zone schedules: remove those first", len(scheduled), input.Name,
			scheduled[0].ID)
	}
	if _, err := s.changeSiteInCells(call, input.Name, nil); err != nil {
		return nil, err
	}
	if err := s.deleteEscalationLimit(call, input.Name); err != nil {
		return nil, err
	}
	return nil, s.control.DeleteDocument(call, controlclient.SiteTimeZoneKind, input.Name, controlclient.AnyRevision)
}

// checkSiteTimeZone refuses a spec whose schedules have no time zone.
func (s *cameraService) checkSiteTimeZone(call *request, spec *cluster.CameraSpec) error {
	if !spec.HasSchedule() || s.control.GetSiteLocation(spec.Site) != nil {
		return nil
	}
	if spec.Site == "" {
		return newFieldProblem("body.site", "", "a zone schedule uses the time zone of the camera's site: name a site")
	}
	// Another gateway may just have stored the time zone.
	if err := s.control.SyncView(call); err != nil || s.control.GetSiteLocation(spec.Site) != nil {
		return err
	}
	flags := ""
	if call.principal.IsForwarded() {
		flags = " --cell " + s.directory.cellName
	}
	return newFieldProblem("body.site", spec.Site, fmt.Sprintf(
		"a zone schedule needs the site's time zone: set it with PUT /sites/{name} or `faircam site set %q --time-zone NAME%s`",
		spec.Site, flags))
}
