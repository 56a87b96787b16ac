package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/viewcheck"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation"
	"github.com/faircam/faircam/internal/role/gateway/federation/hub"
)

const (
	cameraPathPrefix   = "/cameras/{id}"
	signatureParameter = "signature"
	maxFilterCameras   = 2000
)

// authorizer decides who a caller is, and which routes and cameras it may use.
type authorizer struct {
	auth       *auth.Service
	cookieName string
	control    *controlclient.Client
	events     *eventlog.Client
	view       *viewGuard
	viewCheck  *viewcheck.Checker
	directory  *cameraDirectory
	hub        *hub.Service
}

// authorizeCall authenticates a call, checks it against its route, and sets its principal and camera.
func (a *authorizer) authorizeCall(call *request) error {
	if err := a.authenticateCall(call); err != nil {
		return err
	}
	id, namesCamera := call.httpRequest.PathValue("id"), strings.HasPrefix(call.route.path, cameraPathPrefix)
	if namesCamera {
		call.camera, _ = a.directory.getCamera(id) // the audit entry of a refusal names it too
	}
	err := checkRouteAccess(call.principal, call.route)
	if err == nil {
		err = a.selectCell(call)
	}
	if err == nil && call.isServedByCell() { // The cell checks the sites.
		return nil
	}
	if err == nil && namesCamera && (call.camera.ID != "" || !call.route.createsCamera) {
		call.camera, err = a.findCamera(call, id)
	}
	if err != nil {
		return err
	}
	return cmp.Or(a.checkCameraFilter(call), a.view.checkView(call.route))
}

func (a *authorizer) checkCameraFilter(call *request) error {
	cameraIDs := call.getQueryList("camera")
	if len(cameraIDs) > maxFilterCameras {
		return newFieldProblem("query.camera", nil, fmt.Sprintf("it lists %d cameras: list at most %d, or omit it",
			len(cameraIDs), maxFilterCameras))
	}
	// A feed filters each event by its own site, and a camera can have moved since the stream that it resumes began.
	isResumed := call.httpRequest.Header.Get("Last-Event-ID") != "" || call.httpRequest.URL.Query().Get("cursor") != ""
	for _, id := range cameraIDs {
		if camera, exists := a.directory.getCamera(id); exists && !call.route.servesRecordings &&
			!call.principal.HasSite(camera.Spec.Site) && (!isResumed || !call.hasFormerSite(&camera)) {
			return newSiteProblem(call.principal, id)
		}
	}
	return nil
}

func (a *authorizer) authenticateCall(call *request) (err error) {
	call.hasCredential = true
	if caller, isForwarded := call.Value(forwardedCallerKey{}).(federation.Caller); isForwarded {
		call.principal = auth.NewForwardedPrincipal(caller.Name, auth.Grant{Role: caller.Role, Sites: caller.Sites})
		call.link = caller.Link
		return nil
	}
	if header := call.httpRequest.Header.Get("Authorization"); header != "" {
		scheme, token, _ := strings.Cut(header, " ")
		if !strings.EqualFold(scheme, "Bearer") {
			return newProblem(http.StatusUnauthorized,
				"the Authorization header has no Bearer scheme: send Authorization: Bearer TOKEN")
		}
		call.principal, err = a.authenticateToken(strings.TrimSpace(token))
		return err
	}
	if signature := call.httpRequest.URL.Query().Get(signatureParameter); signature != "" && call.route.acceptsLink {
		call.link = &auth.LinkScope{}
		call.principal, *call.link, err = a.auth.AuthenticateLink(signature)
		if id := call.httpRequest.PathValue("id"); err == nil && call.link.Camera != id {
			return newProblem(http.StatusForbidden, "the link is not for camera %q: create a link for that camera", id)
		}
		return err
	}
	cookie, err := call.httpRequest.Cookie(a.cookieName)
	if err != nil {
		call.hasCredential = false
		return newProblem(http.StatusUnauthorized, "the request has no token: send the header Authorization: Bearer TOKEN")
	}
	call.principal, err = a.auth.AuthenticateSession(cookie.Value)
	return err
}

func (a *authorizer) authenticateToken(token string) (auth.Principal, error) {
	principal, err := a.auth.AuthenticateToken(token)
	if err != nil && a.view.syncView() == nil {
		return a.auth.AuthenticateToken(token)
	} else if err != nil && !a.viewCheck.ConfirmWithPeers() {
		return principal, newOutdatedViewProblem()
	}
	return principal, err
}

// refreshPrincipal repeats the checks of a call that has been running for a while.
func (a *authorizer) refreshPrincipal(call *request) error {
	principal, err := a.auth.Refresh(call.principal)
	if err != nil {
		return err
	}
	call.principal = principal
	if call.forwardedGrant != nil {
		if !principal.Includes(*call.forwardedGrant) {
			return newProblem(http.StatusForbidden, "%s has lost a role or a site during the request: repeat it", principal.Name)
		}
		return nil
	}
	if call.camera.ID != "" && !principal.HasSite(call.getSite()) {
		return newSiteProblem(principal, call.camera.ID)
	}
	for _, site := range call.touchedSites {
		if !principal.HasSite(site) {
			return newProblem(http.StatusForbidden, "%s no longer has site %q: ask an admin for access", principal.Name, site)
		}
	}
	return checkRouteAccess(principal, call.route)
}

func checkRouteAccess(principal auth.Principal, declaration *route) error {
	if !principal.Role.Includes(declaration.role) {
		return newProblem(http.StatusForbidden, "%s has role %s: %s %s requires role %s",
			principal.Name, principal.Role, declaration.method, declaration.path, declaration.role)
	}
	if declaration.needsAllSites && !principal.HasAllSites() {
		return newProblem(http.StatusForbidden, "%s is limited to sites %q: %s %s requires access to all sites",
			principal.Name, principal.Sites, declaration.method, declaration.path)
	}
	return nil
}

// findCamera returns a camera, which may be a removed one, and an error unless the caller has its site.
func (a *authorizer) findCamera(call *request, id string) (cluster.Camera, error) {
	camera, found := a.directory.getCamera(id)
	if !found {
		if cell := a.hub.FindCell(id); cell != "" {
			if err := a.hub.RefreshCameras(call, cell); err != nil {
				return camera, err
			}
		} else if err := a.view.syncView(); err != nil {
			return camera, fmt.Errorf("camera %.100q is not in this gateway's view, which may be outdated: %w", id, err)
		}
		camera, found = a.directory.getCamera(id)
	}
	if !found {
		return camera, newProblem(http.StatusNotFound, "camera %.100q does not exist: use an ID from GET /cameras", id)
	}
	if !call.principal.HasSite(camera.Spec.Site) && (!call.route.servesRecordings || !call.hasFormerSite(&camera)) {
		return camera, newSiteProblem(call.principal, id)
	}
	return camera, nil
}

func newSiteProblem(principal auth.Principal, cameraID string) error {
	return newProblem(http.StatusForbidden, "camera %q is outside the sites of %s, which are %q: ask an admin for access",
		cameraID, principal.Name, principal.Sites)
}

// checkLinkScope refuses an interval that the call's signed link does not cover.
func (r *request) checkLinkScope(interval clock.Interval) error {
	if r.link != nil && (interval.Start < r.link.Interval.Start || interval.End > r.link.Interval.End) {
		return newProblem(http.StatusForbidden, "the link does not cover %s to %s: create a link for that interval",
			interval.Start, interval.End)
	}
	return nil
}

// findFilterCameras returns the IDs in the camera parameter. A mistyped ID is an error, because an
// empty list would be a wrong answer.
func (a *authorizer) findFilterCameras(call *request) ([]string, error) {
	cameraIDs := call.getQueryList("camera")
	for _, id := range cameraIDs {
		if _, err := a.findCamera(call, id); err != nil {
			if isFormer, listError := a.isFormerCamera(call, id); !isFormer {
				return nil, cmp.Or(listError, err)
			}
		}
	}
	return cameraIDs, nil
}

// isFormerCamera reports whether id has audit entries in the caller's sites, which outlive a removed camera, or alerts,
// which outlive a removed cell.
func (a *authorizer) isFormerCamera(call *request, id string) (bool, error) {
	options := eventlog.ListOptions{Cameras: []string{id}, Limit: 1}
	if !call.principal.HasAllSites() {
		options.Labels = append(options.Labels, makeLabels(eventlog.SiteField, call.principal.Sites...))
	}
	for _, options.Type = range []cluster.EventType{cluster.EventAudit, cluster.EventAlert} {
		if page, err := a.events.List(call, options); err != nil {
			return false, err
		} else if len(page.Events) > 0 && call.principal.HasSite(a.directory.getEventSite(&page.Events[0])) {
			return true, nil
		}
	}
	return false, nil
}

// splitCall returns a call for each camera, after checking that the caller has its site.
func (a *authorizer) splitCall(call *request, field string, cameraIDs []string) (calls []*request, err error) {
	cameraIDs = slices.Compact(slices.Sorted(slices.Values(cameraIDs)))
	if len(cameraIDs) == 0 || len(cameraIDs) > maxCaseCameraCount {
		return nil, newFieldProblem(field, len(cameraIDs), fmt.Sprintf("list 1 to %d cameras", maxCaseCameraCount))
	}
	for _, id := range cameraIDs {
		cameraCall := *call
		if cameraCall.camera, err = a.findCamera(call, id); err != nil {
			return nil, err
		}
		calls = append(calls, &cameraCall)
	}
	return calls, nil
}
