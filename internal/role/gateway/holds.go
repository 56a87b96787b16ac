package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	maxHoldDuration = 366 * 24 * time.Hour
	holdIDLength    = 12
	// holdConfirmationTimeout is how long a request waits before it returns its hold as pending.
	holdConfirmationTimeout = 5 * time.Second
)

// holdService keeps intervals of video past retention.
type holdService struct {
	env        *node.Env
	control    *controlclient.Client
	reader     limitedReader
	cameras    *monitor.Cameras
	authorizer *authorizer
	auditor    *auditor
	lists      *listLimiter
	proxy      *cellProxy
}

func (s *holdService) addRoutes(routes *router) {
	addRoute(routes, route{
		id: "list_holds", method: http.MethodGet, path: "/holds", role: auth.RoleViewer,
		readsView:        true,
		servesRecordings: true,
		summary:          "List holds, ordered by camera and start",
	}, s.listHolds)
	addRoute(routes, route{
		id: "create_hold", method: http.MethodPost, path: "/cameras/{id}/holds", role: auth.RoleOperator,
		status:           http.StatusCreated,
		servesRecordings: true,
		summary:          "Keep an interval of video past retention",
	}, s.createHold)
	addRoute(routes, route{
		id: "release_hold", method: http.MethodDelete, path: "/cameras/{id}/holds/{hold_id}", role: auth.RoleAdmin,
		servesRecordings: true,
		summary:          "Release a hold; its video is deleted if it is past retention",
	}, s.releaseHold)
	addRoute(routes, route{
		id: "create_case_holds", method: http.MethodPost, path: "/case-holds", role: auth.RoleOperator,
		status:           http.StatusCreated,
		servesRecordings: true,
		summary:          "Keep an interval of up to 64 cameras past retention, as one hold for each",
	}, s.createCaseHolds)
}

type listHoldsInput struct {
	CameraFilter
	PageQuery
	PartialQuery
}

func (s *holdService) listHolds(call *request, input *listHoldsInput) (*jsonReply[api.Page[api.Hold]], error) {
	cameraIDs, err := s.authorizer.findFilterCameras(call)
	if err != nil {
		return nil, err
	}
	after, err := decodeCursor[string](call, input.Cursor)
	if err != nil {
		return nil, err
	}
	previousCameraID, _, _ := strings.Cut(*cmp.Or(after, new("")), " ")
	var selected []*cluster.Camera
	cameras, holdCount := s.cameras.List(), 0
	for _, camera := range cameras {
		if len(camera.Holds) > 0 && camera.ID >= previousCameraID &&
			(len(cameraIDs) == 0 || slices.Contains(cameraIDs, camera.ID)) {
			selected, holdCount = append(selected, camera), holdCount+len(camera.Holds)
		}
	}
	if err := s.lists.reserveListItems(call, min(holdCount, input.Limit)); err != nil {
		return nil, err
	}
	holds := []api.Hold{}
	for ; len(selected) > 0 && len(holds) <= input.Limit; selected = selected[1:] {
		holds = append(holds, listCameraHolds(call, selected[0], clock.Interval{End: clock.MaxTime})...)
		if selected[0].ID == previousCameraID {
			holds = slices.DeleteFunc(holds, func(hold api.Hold) bool { return getHoldSortKey(hold) <= *after })
		}
	}
	page, err := selectPage(call, input.PageQuery, holds, getHoldSortKey)
	if err != nil {
		return nil, err
	}
	return cellList[api.Hold]{
		PageQuery: input.PageQuery, PartialQuery: input.PartialQuery, getKey: getHoldSortKey,
		adopt: func(hold *api.Hold, cellName string) string {
			hold.Cell = cellName
			return hold.Camera
		},
	}.addCells(s.proxy, call, page)
}

type createHoldInput struct {
	CameraPath
	Body api.HoldRequest
}

func (s *holdService) createHold(call *request, input *createHoldInput) (*jsonReply[api.Hold], error) {
	interval := clock.Interval{Start: convertTime(input.Body.Start), End: convertTime(input.Body.End)}
	if duration := interval.End.Sub(interval.Start); duration <= 0 || duration > maxHoldDuration {
		return nil, newFieldProblem("body.end", input.Body.End.Format(time.RFC3339Nano),
			fmt.Sprintf("use a time after start %s, by at most %.0f days", interval.Start, maxHoldDuration.Hours()/24))
	}
	if err := call.checkRecordedInSites(interval); err != nil {
		return nil, err
	}
	if s.isCertainlyEmpty(call, interval) {
		return nil, newProblem(http.StatusUnprocessableEntity,
			"camera %q has no video from start %s to end %s, so a hold would keep nothing: check the interval against the "+
				"camera's gaps",
			call.camera.ID, interval.Start, interval.End)
	}
	hold := cluster.Hold{
		ID: strings.ToLower(rand.Text()[:holdIDLength]), Interval: interval, Reason: input.Body.Reason,
		CreatedBy: call.principal.Name, CreatedAt: s.env.Clock.Now(),
	}
	hold, err := s.putUnlessHeld(call, hold)
	if call.auditDetail = describeHold(hold); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(call, holdConfirmationTimeout)
	defer cancel()
	stored, found := s.control.WaitForHold(ctx, call.camera.ID, hold.ID)
	hold.IsPending = !found || stored.IsPending
	return replyWith(convertHold(&call.camera, hold))
}

// putUnlessHeld stores hold, or returns the one that an earlier attempt of the same request has stored.
func (s *holdService) putUnlessHeld(call *request, hold cluster.Hold) (cluster.Hold, error) {
	camera, err := s.control.FetchCamera(call, call.camera.ID)
	if err != nil {
		return hold, err
	}
	for _, existing := range camera.Holds {
		if existing.Interval == hold.Interval && existing.Reason == hold.Reason && existing.CreatedBy == hold.CreatedBy {
			return existing, nil
		}
	}
	return hold, s.control.PutHold(call, call.camera.ID, hold)
}

// isCertainlyEmpty is false when in doubt, because refusing a hold can lose evidence. A capture node may
// still import video into any gap, so only the time before the admission and expired time count.
func (s *holdService) isCertainlyEmpty(call *request, interval clock.Interval) bool {
	if interval.End > max(s.control.GetSettings().ResolveCamera(&call.camera).GetLatestExpiryTime(), call.camera.AdmittedAt) {
		return false
	}
	coverage, err := s.reader.ListRuns(call, call.camera.ID, interval)
	isUnavailable := func(missing videolog.MissingRange) bool { return missing.Cause == cluster.CauseUnavailable }
	return err == nil && len(coverage.Runs) == 0 && !slices.ContainsFunc(coverage.Missing, isUnavailable) &&
		interval.End <= max(coverage.AcknowledgedUntil, call.camera.AdmittedAt)
}

type releaseHoldInput struct {
	CameraPath
	HoldID string `path:"hold_id"`
}

func (s *holdService) releaseHold(call *request, input *releaseHoldInput) (*noContent, error) {
	if err := s.control.SyncView(call); err != nil {
		return nil, err
	}
	camera, _ := s.control.GetCamera(call.camera.ID)
	index := slices.IndexFunc(camera.Holds, func(hold cluster.Hold) bool { return hold.ID == input.HoldID })
	if index < 0 || !call.mayReadHold(&camera, camera.Holds[index]) {
		return nil, newProblem(http.StatusNotFound, "camera %q has no hold %.100q: use an ID from GET /holds", call.camera.ID,
			input.HoldID)
	}
	call.recordedSite = &camera.GetOriginAt(camera.Holds[index].Interval.Start).Site
	call.auditDetail = describeHold(camera.Holds[index])
	sites := listRecordedSites(&camera, camera.Holds[index].Interval)
	if !call.principal.Includes(auth.Grant{Role: call.route.role, Sites: sites}) {
		return nil, newProblem(http.StatusForbidden,
			"hold %q also keeps video from outside the sites of %s: ask an admin of all its sites to release it",
			input.HoldID, call.principal.Name)
	}
	call.touchedSites = sites
	return nil, s.control.ReleaseHold(call, camera.ID, input.HoldID)
}

func listCameraHolds(call *request, camera *cluster.Camera, interval clock.Interval) []api.Hold {
	holds := []api.Hold{}
	for _, hold := range camera.Holds {
		if hold.Interval.Overlaps(interval) && call.mayReadHold(camera, hold) {
			holds = append(holds, convertHold(camera, hold))
		}
	}
	slices.SortFunc(holds, func(a, b api.Hold) int { return cmp.Or(a.Start.Compare(b.Start), cmp.Compare(a.ID, b.ID)) })
	return holds
}

// getHoldSortKey uses a space as separator, since it sorts before every character of a camera ID.
func getHoldSortKey(hold api.Hold) string {
	return fmt.Sprintf("%s %019d %s", hold.Camera, hold.Start.UnixNano(), hold.ID)
}

func convertHold(camera *cluster.Camera, hold cluster.Hold) api.Hold {
	var lost []api.Interval
	for _, loss := range camera.Losses {
		if loss.Interval.Overlaps(hold.Interval) {
			lost = append(lost, convertInterval(clock.Interval{
				Start: max(loss.Interval.Start, hold.Interval.Start), End: min(loss.Interval.End, hold.Interval.End),
			}))
		}
	}
	return api.Hold{
		ID: hold.ID, Camera: camera.ID, Lost: lost, CreatedBy: hold.CreatedBy, CreatedAt: hold.CreatedAt.Std(),
		Pending:     hold.IsPending,
		HoldRequest: api.HoldRequest{Start: hold.Interval.Start.Std(), End: hold.Interval.End.Std(), Reason: hold.Reason},
	}
}

func describeHold(hold cluster.Hold) string {
	return fmt.Sprintf("hold %s, %s: %s", hold.ID, describeInterval(hold.Interval), hold.Reason)
}

type caseHoldInput struct {
	Body api.CaseHoldRequest
}

// createCaseHolds keeps the holds that it has made when another fails, because releasing them could lose evidence.
func (s *holdService) createCaseHolds(call *request, input *caseHoldInput) (*jsonReply[api.Page[api.Hold]], error) {
	var err error
	if call.cell, err = s.authorizer.findCommonCell("body.cameras", input.Body.Cameras); err != nil {
		return nil, err
	} else if call.cell != "" {
		page, _, err := repeatInCell[api.Page[api.Hold]](s.proxy, call, input.Body)
		return &jsonReply[api.Page[api.Hold]]{Body: page}, err
	}
	calls, err := s.authorizer.splitCall(call, "body.cameras", input.Body.Cameras)
	if err != nil {
		return nil, err
	}
	interval := clock.Interval{Start: convertTime(input.Body.Start), End: convertTime(input.Body.End)}
	call.auditDetail = fmt.Sprintf("%d cameras, %s: %s", len(calls), describeInterval(interval), input.Body.Reason)
	holds, errs := make([]api.Hold, len(calls)), make([]error, len(calls))
	var group sync.WaitGroup
	for index, cameraCall := range calls {
		group.Go(func() {
			reply, err := s.createHold(cameraCall, &createHoldInput{Body: input.Body.HoldRequest})
			if err == nil {
				holds[index] = reply.Body
			}
			errs[index] = err
		})
	}
	group.Wait()
	holds = slices.DeleteFunc(holds, func(hold api.Hold) bool { return hold.ID == "" })
	var omittedIDs []string
	for index, err := range errs {
		if err != nil {
			omittedIDs = append(omittedIDs, calls[index].camera.ID)
		} else {
			s.auditor.recordPart(call, calls[index], http.StatusCreated)
		}
	}
	if len(omittedIDs) > 0 {
		problem := *convertError(cmp.Or(errs...))
		problem.Detail = fmt.Sprintf("%d of %d cameras are held, but not %q: %s", len(holds), len(calls), omittedIDs,
			problem.Detail)
		return nil, &problem
	}
	return replyWith(api.Page[api.Hold]{Items: holds})
}
