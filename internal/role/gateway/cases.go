package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

const maxCaseCameraCount = 64

func (s *server) addCaseRoutes() {
	addStreamRoute(s, route{
		id: "export_case", method: http.MethodGet, path: "/case.zip", role: auth.RoleViewer, auditsView: true,
		servesRecordings: true,
		summary:          "Download an interval of up to 64 cameras as a zip file with one signed manifest",
	}, "application/zip", s.writeCase)
	addRoute(s, route{
		id: "create_case_holds", method: http.MethodPost, path: "/case-holds", role: auth.RoleOperator,
		status:           http.StatusCreated,
		servesRecordings: true,
		summary:          "Keep an interval of up to 64 cameras past retention, as one hold for each that has video",
	}, s.createCaseHolds)
}

// splitCall returns a call for each camera, after checking that the caller has its site.
func (s *server) splitCall(call *request, field string, cameraIDs []string) (calls []*request, err error) {
	cameraIDs = slices.Compact(slices.Sorted(slices.Values(cameraIDs)))
	if len(cameraIDs) == 0 || len(cameraIDs) > maxCaseCameraCount {
		return nil, newFieldProblem(field, len(cameraIDs), fmt.Sprintf("list 1 to %d cameras", maxCaseCameraCount))
	}
	for _, id := range cameraIDs {
		cameraCall := *call
		if cameraCall.camera, err = s.findCamera(call, id); err != nil {
			return nil, err
		}
		calls = append(calls, &cameraCall)
	}
	return calls, nil
}

type caseInput struct {
	CameraFilter
	RangeQuery
}

func (s *server) writeCase(call *request, input *caseInput) error {
	calls, err := s.splitCall(call, "query.camera", call.getQueryList("camera"))
	if err != nil {
		return err
	}
	intervals, whole := make([]clock.Interval, len(calls)), clock.Interval{Start: clock.MaxTime}
	for index, cameraCall := range calls {
		if intervals[index], err = s.parseExportInterval(cameraCall, input.RangeQuery); err != nil {
			return err
		}
		whole = clock.Interval{Start: min(whole.Start, intervals[index].Start), End: max(whole.End, intervals[index].End)}
	}
	call.auditDetail = fmt.Sprintf("%d cameras, %s", len(calls), describeInterval(whole))
	return s.streamVideo(call, whole, func(output *bulkWriter) error {
		files, exported := newZipContainer(output, buildExportName("case", whole)),
			evidence.Case{Interval: convertInterval(whole)}
		for index, cameraCall := range calls {
			s.auditor.recordCall(cameraCall, http.StatusOK)
			s.waitForRecorded(call, cameraCall.camera.ID, intervals[index])
			manifest, err := s.exportCamera(cameraCall, intervals[index], files, 0)
			if errors.Is(err, mp4mux.ErrNoFrames) {
				manifest, err = s.buildManifest(cameraCall, intervals[index], nil, evidence.CauseNotExported)
			}
			if err != nil {
				return err
			}
			exported.Cameras = append(exported.Cameras, manifest)
		}
		signed, err := evidence.SignCase(exported, s.env.Credentials.SigningKey)
		if err != nil {
			return err
		}
		return files.closeWithFile(evidence.CaseManifestName, signed)
	})
}

type caseHoldInput struct {
	Body api.CaseHoldRequest
}

// createCaseHolds keeps the holds that it has made when another fails, because releasing them could lose evidence.
func (s *server) createCaseHolds(call *request, input *caseHoldInput) (*jsonReply[api.Page[api.Hold]], error) {
	calls, err := s.splitCall(call, "body.cameras", input.Body.Cameras)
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
				s.auditor.recordCall(cameraCall, http.StatusCreated)
			}
			errs[index] = err
		})
	}
	group.Wait()
	holds = slices.DeleteFunc(holds, func(hold api.Hold) bool { return hold.ID == "" })
	for index, err := range errs {
		if err != nil && (len(holds) == 0 || !s.isCertainlyEmpty(calls[index], interval)) {
			problem := *convertError(err)
			problem.Detail = fmt.Sprintf("%d of %d cameras are held, but not %q: %s", len(holds), len(calls),
				calls[index].camera.ID, problem.Detail)
			return nil, &problem
		}
	}
	return replyWith(api.Page[api.Hold]{Items: holds})
}
