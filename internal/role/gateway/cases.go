package gateway

import (
	"archive/zip"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/video"
)

const maxCaseCameraCount = 64

func (s *playbackService) addCaseRoutes(routes *router) {
	addStreamRoute(routes, route{
		id: "export_case", method: http.MethodGet, path: "/case.zip", role: auth.RoleViewer, auditsView: true,
		servesRecordings: true, servedBy: servedByQueriedCell,
		summary: "Download an interval of up to 64 cameras as a zip file with one signed manifest",
	}, "application/zip", s.writeCase)
}

type caseInput struct {
	CameraFilter
	RangeQuery
	Offset int64 `query:"offset" minimum:"0" doc:"Omit up to this many bytes, to continue a download. Faircam-Offset says how many, since the manifest is always sent whole. Repeat the first response's Faircam-End-Time as end."`
}

func (s *playbackService) writeCase(call *request, input *caseInput) error {
	calls, err := s.authorizer.splitCall(call, "query.camera", call.getQueryList("camera"))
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
	return s.streams.streamVideo(call, whole, func(output *bulkWriter) error {
		resumed := &resumedWriter{output: output, offset: input.Offset}
		archive := zip.NewWriter(resumed)
		// The entries' times must be the same in each part of a download.
		files := wrapZipWriter(call, archive, buildExportName("case", whole), whole.End)
		exported := evidence.Case{Interval: convertInterval(whole)}
		for index, cameraCall := range calls {
			s.auditor.recordCall(cameraCall, http.StatusOK)
			stored, err := s.recordings.findStoredVideo(cameraCall, intervals[index])
			if err != nil {
				return err
			}
			manifest, err := s.exportCamera(cameraCall, intervals[index], stored, files, 0)
			if errors.Is(err, mp4mux.ErrNoFrames) {
				cause := evidence.CauseNotExported
				if stored.pendingError != nil {
					cause = evidence.CauseNotYetAcknowledged
				}
				manifest, err = s.buildManifest(cameraCall, intervals[index], stored, video.Content{}, cause)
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
