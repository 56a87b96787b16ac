package gateway

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/masking"
	"github.com/faircam/faircam/internal/role/gateway/video"
)

const (
	maxMaskCount      = 64
	maxMaskedDuration = time.Hour
	maskedNameSuffix  = "_masked"
)

// addMaskedEvidenceRoutes gives masks paths of their own, since a gateway that does not know a parameter ignores it.
func (s *playbackService) addMaskedEvidenceRoutes(routes *router) {
	declare := func(id, path, summary string) route {
		return route{
			id: id, method: http.MethodGet, path: path, summary: summary, role: auth.RoleViewer, auditsView: true, servesRecordings: true,
		}
	}
	addStreamRoute(routes, declare("export_masked_zip", "/cameras/{id}/masked-evidence.zip",
		"Download at most an hour as a zip file with a masked MP4 file and its signed manifest"),
		"application/zip", func(call *request, input *maskedEvidenceInput) error {
			return s.writeMaskedEvidence(call, input, false)
		})
	addStreamRoute(routes, declare("export_masked", "/cameras/{id}/masked-evidence",
		"Stream the same zip file as JSON lines, each with progress in 0..1 and the next data in Base64"),
		"application/x-ndjson", func(call *request, input *maskedEvidenceInput) error { return s.writeMaskedEvidence(call, input, true) })
}

type maskedEvidenceInput struct {
	CameraPath
	RangeQuery
	Masks []string `query:"mask,explode" doc:"X0,Y0,X1,Y1 in 0..1 from the top left, or X0,Y0,X1,Y1@START/END. Repeat it for 1 to 64 masks."`
}

// parseMasks limits each mask to interval. One outside it is refused, since a mistyped time would leave its region visible.
func (input *maskedEvidenceInput) parseMasks(interval clock.Interval) ([]api.Mask, error) {
	if count := len(input.Masks); count < 1 || count > maxMaskCount {
		return nil, newFieldProblem("query.mask", nil, fmt.Sprintf("there are %d masks: give 1 to %d", count, maxMaskCount))
	}
	bounds, masks := convertInterval(interval), make([]api.Mask, len(input.Masks))
	for index, text := range input.Masks {
		mask, err := api.ParseMask(text, func(bound string) (time.Time, error) {
			parsed, err := parseTime("query.mask", bound, 0)
			return parsed.Std(), err
		})
		if mask.Start.Before(bounds.Start) {
			mask.Start = bounds.Start
		}
		if mask.End.IsZero() || mask.End.After(bounds.End) {
			mask.End = bounds.End
		}
		if err == nil && !mask.End.After(mask.Start) {
			err = fmt.Errorf("it is outside the export, %s: correct its times or remove it", describeInterval(interval))
		}
		if _, isProblem := errors.AsType[*api.Problem](err); isProblem {
			return nil, err
		} else if err != nil {
			return nil, newFieldProblem("query.mask", text, err.Error())
		}
		masks[index] = mask
	}
	return masks, nil
}

// partWriter writes api.ExportPart lines.
type partWriter struct {
	lines       *json.Encoder
	getProgress func() float64
}

func (w *partWriter) Write(data []byte) (int, error) {
	return len(data), w.lines.Encode(api.ExportPart{Progress: w.getProgress(), Data: data})
}

func (s *playbackService) writeMaskedEvidence(call *request, input *maskedEvidenceInput, reportsProgress bool) error {
	interval, err := s.parseExportInterval(call, input.RangeQuery)
	if err != nil {
		return err
	}
	if duration := interval.End.Sub(interval.Start); duration > maxMaskedDuration {
		return newFieldProblem("query.end", input.End, fmt.Sprintf("the interval lasts %s: use an end at most %s after start",
			duration, maxMaskedDuration))
	}
	return s.streams.streamVideo(call, interval, func(output *bulkWriter) error {
		stored, err := s.recordings.findStoredVideo(call, interval)
		if err != nil {
			return err
		}
		if interval.Start == interval.End {
			return stored.convertAbsence(mp4mux.ErrNoFrames)
		}
		masks, err := input.parseMasks(interval)
		if err != nil {
			return err
		}
		call.auditDetail += fmt.Sprintf(", masks %v", masks)
		select {
		case s.maskingSlots <- struct{}{}:
			defer func() { <-s.maskingSlots }()
		default:
			return newMaskingProblem("this gateway is already encoding %d masked exports: wait for one, use another gateway or "+
				"raise --max-masked-exports", cap(s.maskingSlots))
		}
		extended, err := s.extendMasks(call, masks)
		if err != nil {
			return err
		}
		baseName := buildExportName(call.camera.ID, interval) + maskedNameSuffix
		videoFile, digester := &lazyFile{name: baseName + evidence.VideoSuffix}, evidence.NewDigester()
		encoder := masking.NewEncoder(call, io.MultiWriter(videoFile, digester), interval, extended)
		archive := io.Writer(output)
		if reportsProgress {
			archive = &partWriter{json.NewEncoder(output), encoder.GetProgress}
		}
		videoFile.container = wrapZipWriter(call, zip.NewWriter(archive), baseName, s.env.Clock.Now())
		manifest, err := s.exportThroughEncoder(call, interval, stored, encoder)
		if errors.Is(err, masking.ErrEncoder) {
			return newMaskingProblem("%v", err)
		} else if err != nil {
			return stored.convertAbsence(err)
		}
		manifest.Masks, manifest.Video.File, manifest.Video.Digest = masks, videoFile.name, digester.GetDigest()
		signed, err := evidence.SignManifest(manifest, s.env.Credentials.SigningKey)
		if err != nil {
			return err
		}
		return videoFile.container.closeWithFile(baseName+evidence.ManifestSuffix, signed)
	})
}

// extendMasks returns masks that also cover the frame that still shows at each one's start.
func (s *playbackService) extendMasks(call *request, masks []api.Mask) ([]api.Mask, error) {
	extended := slices.Clone(masks)
	for index := range extended {
		shownTime, err := s.library.FindShownFrame(call, call.camera.ID, clock.FromStd(masks[index].Start), call.earliestVideoTime)
		if err != nil {
			return nil, err
		}
		extended[index].Start = shownTime.Std()
	}
	return extended, nil
}

func newMaskingProblem(format string, arguments ...any) *api.Problem {
	problem := newProblem(http.StatusServiceUnavailable, format, arguments...)
	problem.Resource, problem.RetryAfterSeconds = "masked_exports", retryRefusedSeconds
	return problem
}

// exportThroughEncoder passes the file of an unmasked export to encoder, and returns the manifest of what that has kept.
func (s *playbackService) exportThroughEncoder(call *request, interval clock.Interval, stored storedVideo,
	encoder *masking.Encoder) (evidence.Manifest, error) {
	digester := evidence.NewDigester()
	original, err := s.library.WriteObservedMP4(call, io.MultiWriter(encoder, digester), call.camera.ID, interval,
		call.earliestVideoTime, encoder.AddFrame)
	tailCause, err := getTailCause(err)
	result, err := encoder.Finish(err)
	if err != nil {
		return evidence.Manifest{}, err
	}
	content := video.Content{FromCard: original.FromCard}
	for _, recorded := range original.Intervals {
		if recorded.Start = max(recorded.Start, interval.Start); recorded.Start < recorded.End {
			content.Intervals = append(content.Intervals, clock.SubtractIntervals(recorded, result.Undecodable)...)
		}
	}
	manifest, err := s.buildManifest(call, interval, stored, content, tailCause)
	manifest.Video.FirstFrameTime = result.Origin.Std()
	manifest.Original = evidence.Video{
		File: buildExportName(call.camera.ID, interval) + evidence.VideoSuffix, Digest: digester.GetDigest(),
		FirstFrameTime: original.Intervals[0].Start.Std(),
	}
	return manifest, err
}
