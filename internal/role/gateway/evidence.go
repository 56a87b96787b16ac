package gateway

import (
	"archive/zip"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"math"
	"mime/multipart"
	"net/http"
	"slices"
	"strconv"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation/hub"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
	"github.com/faircam/faircam/internal/role/gateway/video"
	"github.com/faircam/faircam/internal/videolog"
)

const sizeSampleCount = 60

func (s *playbackService) addEvidenceRoutes(routes *router) {
	addStreamRoute(routes, route{
		id: "export_evidence_zip", method: http.MethodGet, path: "/cameras/{id}/evidence.zip", role: auth.RoleViewer,
		auditsView:       true,
		servesRecordings: true,
		summary:          "Download an interval as a zip file with an MP4 file and its signed manifest",
	}, "application/zip", func(call *request, input *evidenceInput) error {
		return s.writeEvidence(call, input, s.newZipContainer)
	})
	addStreamRoute(routes, route{
		id: "export_evidence", method: http.MethodGet, path: "/cameras/{id}/evidence", role: auth.RoleViewer,
		auditsView:       true,
		servesRecordings: true,
		summary:          "Stream the same two files as parts, which a program can store as they arrive",
	}, "multipart/form-data", func(call *request, input *evidenceInput) error {
		return s.writeEvidence(call, input, newMultipartContainer)
	})
	addStreamRoute(routes, route{
		id: "get_evidence_key", method: http.MethodGet, path: "/evidence-key.pem", role: auth.RoleViewer, servedBy: servedByHub,
		summary: "Get the public key that verifies this cluster's manifests",
	}, "application/x-pem-file", s.writeEvidenceKey)
}

type evidenceKeyInput struct {
	Cell      string `query:"cell" doc:"At a hub, get the key that this cell had at its enrollment."`
	ForCamera string `query:"for_camera" doc:"Get the key of the cluster that records this camera."`
}

func (s *playbackService) writeEvidenceKey(call *request, input *evidenceKeyInput) error {
	key := s.env.Credentials.SigningKey.Public().(ed25519.PublicKey)
	name := cmp.Or(input.Cell, call.getAddressedCell(), s.proxy.hub.FindCell(input.ForCamera))
	if name != "" && name != s.env.Credentials.GetCellName() {
		if key = s.proxy.hub.GetEvidenceKey(name); key == nil {
			return hub.NewUnknownCellProblem(name)
		}
	}
	_, err := call.writer.Write(evidence.EncodePublicKey(key))
	return err
}

type evidenceInput struct {
	CameraPath
	RangeQuery
	VideoOffset int64 `query:"video_offset" minimum:"0" doc:"Omit this many bytes of the video, to continue a download. The manifest describes the whole video."`
}

// container writes several files to one response.
type container struct {
	io.Closer
	createFile func(name string) (io.Writer, error)
}

func (s *playbackService) newZipContainer(output *bulkWriter, baseName string) container {
	return wrapZipWriter(output.call, zip.NewWriter(output), baseName, s.env.Clock.Now())
}

func wrapZipWriter(call *request, archive *zip.Writer, baseName string, modifiedAt clock.Time) container {
	call.writer.Header().Set("Content-Disposition", `attachment; filename="`+baseName+`.zip"`)
	return container{archive, func(name string) (io.Writer, error) {
		return evidence.CreateEntry(archive, name, modifiedAt.Std())
	}}
}

func newMultipartContainer(output *bulkWriter, _ string) container {
	parts := multipart.NewWriter(output)
	output.call.writer.Header().Set("Content-Type", parts.FormDataContentType())
	return container{parts, func(name string) (io.Writer, error) { return parts.CreateFormFile("file", name) }}
}

// lazyFile is created by its first write, so that an earlier error can still become a problem.
type lazyFile struct {
	container container
	name      string
	file      io.Writer
}

func (f *lazyFile) Write(data []byte) (size int, err error) {
	if f.file == nil {
		if f.file, err = f.container.createFile(f.name); err != nil {
			return 0, err
		}
	}
	return f.file.Write(data)
}

func (s *playbackService) writeEvidence(call *request, input *evidenceInput,
	newContainer func(*bulkWriter, string) container) error {
	interval, err := s.parseExportInterval(call, input.RangeQuery)
	if err != nil {
		return err
	}
	if call.isUntilNow {
		call.writer.Header().Set(api.EndTimeHeader, interval.End.String())
	}
	baseName := buildExportName(call.camera.ID, interval)
	return s.streams.streamVideo(call, interval, func(output *bulkWriter) error {
		stored, err := s.recordings.findStoredVideo(call, interval)
		if err != nil {
			return err
		}
		call.writer.Header().Set(api.EstimatedSizeHeader,
			strconv.FormatInt(s.estimateSize(call, interval, stored.Coverage), 10))
		files := newContainer(output, baseName)
		manifest, err := s.exportCamera(call, interval, stored, files, input.VideoOffset)
		if err != nil {
			return stored.convertAbsence(err)
		}
		signed, err := evidence.SignManifest(manifest, s.env.Credentials.SigningKey)
		if err != nil {
			return err
		}
		return files.closeWithFile(baseName+evidence.ManifestSuffix, signed)
	})
}

func (c container) closeWithFile(name string, content []byte) error {
	if _, err := (&lazyFile{container: c, name: name}).Write(content); err != nil {
		return err
	}
	return c.Close()
}

// exportCamera adds the video of the call's camera to files, without its first videoOffset bytes, and returns
// the manifest of the whole video.
func (s *playbackService) exportCamera(call *request, interval clock.Interval, stored storedVideo, files container,
	videoOffset int64) (evidence.Manifest, error) {
	videoFile, digester := &lazyFile{container: files,
		name: buildExportName(call.camera.ID, interval) + evidence.VideoSuffix}, evidence.NewDigester()
	if videoOffset > 0 {
		if _, err := videoFile.Write(nil); err != nil {
			return evidence.Manifest{}, err
		}
	}
	content, err := s.library.WriteMP4(call, io.MultiWriter(video.SkipBytes(videoFile, videoOffset), digester),
		call.camera.ID, interval, call.earliestVideoTime)
	tailCause, err := getTailCause(err)
	if err != nil {
		return evidence.Manifest{}, err
	}
	manifest, err := s.buildManifest(call, interval, stored, content, tailCause)
	manifest.Video = evidence.Video{
		File: videoFile.name, Digest: digester.GetDigest(), FirstFrameTime: content.Intervals[0].Start.Std(),
	}
	return manifest, err
}

// getTailCause takes the error of WriteMP4. It returns why video after the file's end is missing, if the file is valid.
func getTailCause(err error) (string, error) {
	if errors.Is(err, mp4mux.ErrCodecChanged) {
		return evidence.CauseCodecChanged, nil
	}
	return evidence.CauseNotYetAcknowledged, err
}

// estimateSize extrapolates the rate of the first segments of interval to all that is recorded of it.
func (s *playbackService) estimateSize(call *request, interval clock.Interval, coverage videolog.Coverage) int64 {
	ctx, cancel := context.WithTimeout(call, defaultRouteTimeout)
	defer cancel()
	var recordedDuration, sampleDuration, sampleSize float64
	for _, recorded := range video.JoinRuns(coverage.Runs, interval) {
		recordedDuration += float64(recorded.End - recorded.Start)
	}
	segments, _, _ := s.library.ListSegments(ctx, call.camera.ID, interval, sizeSampleCount)
	for _, info := range segments {
		sampleDuration, sampleSize = sampleDuration+float64(info.End-info.Start), sampleSize+float64(info.Size)
	}
	return int64(sampleSize * recordedDuration / max(sampleDuration, 1))
}

// buildManifest reads the gaps after the video was written, so it also explains video that expired meanwhile.
func (s *playbackService) buildManifest(call *request, interval clock.Interval, stored storedVideo, content video.Content,
	tailCause string) (evidence.Manifest, error) {
	ctx, cancel := context.WithTimeout(call, defaultRouteTimeout)
	defer cancel()
	cameraName := call.camera.GetOriginAt(interval.Start).CameraName
	if len(content.Intervals) > 0 {
		interval.Start = min(interval.Start, content.Intervals[0].Start)
	}
	covered, err := s.recordings.readCoverage(ctx, &call.camera, interval, math.MaxInt32)
	manifest := evidence.Manifest{
		Camera: call.camera.ID, CameraName: cameraName, Site: call.getSite(),
		Interval: convertInterval(interval), Recorded: convertSlice(content.Intervals, convertInterval),
		ExportedAt: s.env.Clock.Now().Std(), ExportedBy: call.principal.Name, Gateway: s.env.Config.Name,
	}
	listExportedParts := func(whole clock.Interval) []api.Interval {
		return convertSlice(clock.SubtractIntervals(whole, clock.SubtractIntervals(whole, content.Intervals)), convertInterval)
	}
	for _, unverified := range covered.unverified {
		manifest.Unverified = append(manifest.Unverified, listExportedParts(unverified)...)
	}
	for _, card := range content.FromCard {
		for _, part := range listExportedParts(card.Interval) {
			manifest.FromSDCard = append(manifest.FromSDCard, evidence.CardVideo{Interval: part, TimeErrorMillis: card.TimeError.Milliseconds()})
		}
	}
	manifest.SetGaps(convertSlice(covered.gaps, func(gap gapindex.Gap) evidence.Gap {
		if gap.Cause == cluster.CauseCaptureFailover && slices.ContainsFunc(stored.pendingHoles, gap.Overlaps) {
			return evidence.Gap{Interval: convertInterval(gap.Interval), Cause: evidence.CauseNotYetAcknowledged}
		}
		return evidence.Gap{Interval: convertInterval(gap.Interval), Cause: string(gap.Cause), Message: gap.Message}
	}), tailCause)
	return manifest, err
}
