package gateway

import (
	"archive/zip"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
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
		summary:          "Keep an interval of up to 64 cameras past retention, as one hold for each",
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
	Offset int64 `query:"offset" minimum:"0" doc:"Omit up to this many bytes, to continue a download. Faircam-Offset says how many, since the manifest is always sent whole. Repeat the first response's Faircam-End-Time as end."`
}

func (s *server) writeCase(call *request, input *caseInput) error {
	calls, err := s.splitCall(call, "query.camera", call.getQueryList("camera"))
	if err != nil {
		return err
	}
	// All cameras get the same end, also if the requested one is in the future.
	requested, err := input.parseInterval()
	if err != nil {
		return err
	}
	if now := s.env.Clock.Now(); requested.End > now.Add(maxExportWait) {
		if requested.Start >= now {
			return newFieldProblem("query.start", input.Start, fmt.Sprintf("it is in the future: use a time before %s", now))
		}
		requested.End, input.End = now, now.String()
	}
	intervals, whole := make([]clock.Interval, len(calls)), clock.Interval{Start: clock.MaxTime}
	for index, cameraCall := range calls {
		if intervals[index], err = s.parseExportInterval(cameraCall, input.RangeQuery); err != nil {
			return err
		}
		stated := includeTimeBeforeAdmission(intervals[index], requested, &cameraCall.camera)
		whole = clock.Interval{Start: min(whole.Start, stated.Start), End: max(whole.End, stated.End)}
		call.touchedSites = append(call.touchedSites, cameraCall.touchedSites...)
	}
	call.writer.Header().Set(api.EndTimeHeader, requested.End.String())
	call.auditDetail = fmt.Sprintf("%d cameras, %s", len(calls), describeInterval(whole))
	return s.streamVideo(call, whole, func(output *bulkWriter) error {
		resumed := &resumedWriter{output: output, offset: input.Offset}
		archive := zip.NewWriter(resumed)
		// The entries' times must be the same in each part of a download.
		files := wrapZipWriter(call, archive, buildExportName("case", whole), whole.End)
		exported := evidence.Case{Interval: convertInterval(whole)}
		for index, cameraCall := range calls {
			s.auditor.recordCall(cameraCall, http.StatusOK)
			stored, err := s.findStoredVideo(cameraCall, intervals[index])
			if err != nil {
				return err
			}
			manifest, err := s.exportCamera(cameraCall, intervals[index], stored, files, 0)
			if errors.Is(err, mp4mux.ErrNoFrames) {
				cause := evidence.CauseNotExported
				if stored.pendingError != nil {
					cause = evidence.CauseNotYetAcknowledged
				}
				manifest, err = s.buildManifest(cameraCall, intervals[index], stored, nil, cause)
			}
			if err != nil {
				return err
			}
			stated := includeTimeBeforeAdmission(intervals[index], requested, &cameraCall.camera)
			if stated != intervals[index] {
				manifest.Interval = convertInterval(stated)
				manifest.SetGaps(slices.Insert(manifest.Gaps, 0, evidence.Gap{
					Interval: api.Interval{Start: manifest.Start, End: cameraCall.camera.AdmittedAt.Std()},
					Cause:    evidence.CauseNotAdmitted,
				}), evidence.CauseNotExported)
			}
			exported.Cameras = append(exported.Cameras, manifest)
		}
		signed, err := evidence.SignCase(exported, s.env.Credentials.SigningKey)
		if err != nil {
			return err
		}
		if err := archive.Flush(); err != nil {
			return err
		}
		resumed.offset = resumed.omittedSize
		return files.closeWithFile(evidence.CaseManifestName, signed)
	})
}

// includeTimeBeforeAdmission undoes the move of exported's ends to the camera's admission.
func includeTimeBeforeAdmission(exported, requested clock.Interval, camera *cluster.Camera) clock.Interval {
	if exported.Start == camera.AdmittedAt {
		exported.End = min(exported.End, requested.End)
		exported.Start = cmp.Or(requested.Start, min(exported.Start, exported.End))
	}
	return exported
}

// resumedWriter omits the first offset bytes of a response, and states their number in its header.
type resumedWriter struct {
	output              *bulkWriter
	offset, omittedSize int64
}

func (w *resumedWriter) Write(data []byte) (int, error) {
	size := min(w.offset-w.omittedSize, int64(len(data)))
	if w.omittedSize += size; w.output.call.writer.status == 0 {
		w.output.call.writer.Header().Set(api.OffsetHeader, strconv.FormatInt(w.omittedSize, 10))
	}
	writtenSize, err := w.output.Write(data[size:])
	return int(size) + writtenSize, err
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
