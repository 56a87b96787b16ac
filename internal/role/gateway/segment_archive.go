package gateway

import (
	"archive/tar"
	"bufio"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/window"
	"github.com/faircam/faircam/internal/videolog"
)

// An archive reads up to archiveBatchLength segments at once, until they have archiveBatchSize bytes.
const (
	archiveBatchLength = 16
	archiveBatchSize   = 768 << 10
)

func (s *playbackService) addArchiveRoutes(routes *router) {
	addStreamRoute(routes, route{
		id: "read_segments", method: http.MethodGet, path: "/cameras/{id}/segments.tar", role: auth.RoleViewer,
		auditsView:       true,
		servesRecordings: true,
		summary:          "Read the segments that overlap an interval as one tar archive, in order and named by ID",
	}, "application/x-tar", s.writeArchive)
}

type archiveInput struct {
	CameraPath
	RangeQuery
}

// writeArchive bypasses the playback cache, as readSegment does.
func (s *playbackService) writeArchive(call *request, input *archiveInput) error {
	interval, err := input.parseRecordedInterval(call)
	if err != nil {
		return err
	}
	interval.Start = max(interval.Start, call.camera.AdmittedAt)
	interval.End = max(min(interval.End, s.env.Clock.Now()), interval.Start)
	if call.auditDetail = describeEnclosingPeriod(interval); s.auditor.allowItemEntry(call) {
		call.auditDetail = describeInterval(interval)
	}
	return s.streams.streamVideo(call, interval, func(output *bulkWriter) error {
		buffered := bufio.NewWriterSize(output, window.ChunkSize)
		archive := tar.NewWriter(buffered)
		for remaining := interval; ; {
			page, next, err := s.library.ListSegments(call, call.camera.ID, remaining, unreservedItemCount)
			if err == nil {
				err = s.recordings.checkNoneIsOnFailedDisks(&call.camera, page)
			}
			page = slices.DeleteFunc(page, func(info videolog.SegmentInfo) bool {
				return call.checkRecordedInSites(info.Interval()) != nil
			})
			for err == nil && len(page) > 0 {
				length := computeBatchLength(page)
				err, page = s.writeBatch(call, archive, page[:length]), page[length:]
			}
			if err != nil {
				return err
			}
			if remaining.Start = next; next == 0 {
				return errors.Join(archive.Close(), buffered.Flush())
			}
		}
	})
}

// describeEnclosingPeriod gives a client's many short reads of one camera the same audit entry.
func describeEnclosingPeriod(interval clock.Interval) string {
	return "video within " + describeInterval(clock.Interval{
		Start: clock.FromStd(interval.Start.Std().Truncate(auditRepeatInterval)),
		End:   clock.FromStd(interval.End.Std().Truncate(auditRepeatInterval).Add(auditRepeatInterval)),
	})
}

func computeBatchLength(segments []videolog.SegmentInfo) (length int) {
	for size := 0; length < min(len(segments), archiveBatchLength) && size < archiveBatchSize; length++ {
		size += int(segments[length].Size)
	}
	return length
}

// writeBatch omits a segment that has expired since it was listed.
func (s *playbackService) writeBatch(call *request, archive *tar.Writer, batch []videolog.SegmentInfo) error {
	ctx, cancel := context.WithTimeout(call, defaultRouteTimeout)
	defer cancel()
	stored := make([]segment.Segment, len(batch))
	var reads errgroup.Group
	for index, info := range batch {
		reads.Go(func() (err error) {
			if stored[index], err = s.reader.ReadListedSegment(ctx, info); errors.Is(err, videolog.ErrExpired) {
				return nil
			}
			return err
		})
	}
	err := reads.Wait()
	for _, read := range stored {
		if err == nil && read.Body != nil {
			err = writeArchiveEntry(archive, segment.FormatID(read.Epoch, read.Sequence), read.Start.Std(), read.Body.Bytes)
		}
		read.Body.Release()
	}
	return err
}

func writeArchiveEntry(archive *tar.Writer, name string, modifiedAt time.Time, body []byte) error {
	err := archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(body)), Mode: 0o600, ModTime: modifiedAt})
	if err == nil {
		_, err = archive.Write(body)
	}
	return err
}
