package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/gateway/window"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	// principalRefreshInterval is how soon a stream ends after its credential is revoked.
	principalRefreshInterval = 500 * time.Millisecond
	// videoStreamBurst bytes of a video response are exempt from --video-stream-mbps.
	videoStreamBurst = 8 << 20
)

// streamSender shares the gateway's link between the responses that stream.
type streamSender struct {
	authorizer *authorizer
	videoSlots *slotLimit
	sendWindow *window.Sender
	// videoStreamMbps is Config.VideoStreamMbps.
	videoStreamMbps float64
	// stopping is closed when the gateway stops, which ends the streams that have no end of their own.
	stopping chan struct{}
}

// openFlow gives a response its share of the send window. The caller closes the flow.
func (s *streamSender) openFlow(call *request) *window.Flow {
	return s.sendWindow.OpenFlow(call.httpRequest.Context().Value(connectionKey{}).(net.Conn))
}

// streamVideo calls write within the limits of a video stream, and explains an interval without video.
func (s *streamSender) streamVideo(call *request, interval clock.Interval, write func(*bulkWriter) error) error {
	err := s.videoSlots.runInSlot(call, func() error {
		output := s.newBulkWriter(call)
		defer output.Close()
		if s.videoStreamMbps > 0 {
			output.bandwidth.SetLimit(rate.Limit(s.videoStreamMbps * 1e6 / 8))
		}
		return write(output)
	})
	if errors.Is(err, http.ErrBodyNotAllowed) {
		return nil // HEAD stops at the first byte
	}
	if errors.Is(err, mp4mux.ErrNoFrames) {
		description := "from " + describeInterval(interval)
		if interval.Start == interval.End { // The limits of the caller's sites or of the recording have left nothing.
			description = "in the requested interval"
		}
		return newProblem(http.StatusNotFound,
			"camera %q has no video %s: see GET /cameras/%[1]s/gaps for the cause, and choose another start and end",
			call.camera.ID, description)
	}
	return err
}

// bulkWriter writes a response's body through the send window, so that it delays no alert.
type bulkWriter struct {
	authorizer  *authorizer
	call        *request
	flow        *window.Flow
	bandwidth   *rate.Limiter
	refreshedAt time.Time
	timeout     *time.Timer // runs while a request waits
}

// newBulkWriter returns a writer without a rate limit, which the caller closes.
func (s *streamSender) newBulkWriter(call *request) *bulkWriter {
	flow := s.openFlow(call)
	flow.ScalesRequests = call.principal.IsForwarded()
	return &bulkWriter{
		authorizer: s.authorizer, call: call, flow: flow, bandwidth: rate.NewLimiter(rate.Inf, videoStreamBurst),
		refreshedAt: time.Now(), timeout: time.NewTimer(call.writer.writeTimeout),
	}
}

// writeBulk sends data as the whole body of a response.
func (s *streamSender) writeBulk(call *request, data []byte) error {
	call.writer.Header().Set("Content-Length", fmt.Sprint(len(data)))
	if call.httpRequest.Method == http.MethodHead {
		return nil
	}
	output := s.newBulkWriter(call)
	defer output.Close()
	_, err := output.Write(data)
	return err
}

// Close ends the response's share of the send window.
func (w *bulkWriter) Close() { w.flow.Close() }

func (w *bulkWriter) Write(data []byte) (int, error) {
	if err := w.WriteParts([][]byte{data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

// WriteParts implements mp4mux.PartWriter.
func (w *bulkWriter) WriteParts(parts [][]byte) error {
	if w.call.httpRequest.Method == http.MethodHead {
		return http.ErrBodyNotAllowed
	}
	unwritten := net.Buffers(parts)
	for size := mp4mux.MeasureParts(parts); size > 0; {
		permission, err := w.waitForPermission(min(size, window.ChunkSize))
		if err != nil {
			return err
		}
		err = w.writeChunk(&unwritten, permission.Size)
		permission.Finish()
		if err = cmp.Or(err, w.bandwidth.WaitN(w.call, permission.Size)); err != nil {
			return err
		}
		size -= permission.Size
	}
	return nil
}

func (w *bulkWriter) waitForPermission(size int) (*window.Request, error) {
	if time.Since(w.refreshedAt) > principalRefreshInterval {
		w.refreshedAt = time.Now()
		if err := w.authorizer.refreshPrincipal(w.call); err != nil {
			return nil, err
		}
	}
	permission := w.flow.Request(size)
	w.timeout.Reset(w.call.writer.writeTimeout)
	defer w.timeout.Stop()
	select {
	case <-permission.Granted:
		return permission, nil
	case <-w.call.Done():
		return nil, w.call.Err()
	case <-w.timeout.C:
		w.call.writer.failed = true
		return nil, os.ErrDeadlineExceeded
	}
}

// writeChunk takes size bytes from unwritten. Only a granted write has a buffer, so the window also bounds those.
func (w *bulkWriter) writeChunk(unwritten *net.Buffers, size int) error {
	chunk := bufferpool.Get(size)
	defer chunk.Release()
	_, _ = unwritten.Read(chunk.Bytes) // It returns io.EOF with the last bytes.
	_, err := w.call.writer.Write(chunk.Bytes)
	return cmp.Or(err, w.call.writer.FlushError())
}

// limitedReader reads segments within a window, so that they do not fill the link on which events arrive.
type limitedReader struct {
	*videolog.Reader
	control *controlclient.Client
	limiter *window.ReadLimiter
}

// estimateSegmentSize returns the bytes of one second at the camera's bitrate.
func estimateSegmentSize(camera *cluster.Camera) int64 {
	return int64(camera.Spec.BitrateMbps * 1e6 / 8)
}

// ReadSegment charges an estimate, because the segment's size is unknown.
func (r limitedReader) ReadSegment(ctx context.Context, cameraID string, epoch uint32,
	sequence uint64) (result segment.Segment, err error) {
	camera, _ := r.control.GetCamera(cameraID)
	err = r.limiter.RunRead(ctx, cameraID, estimateSegmentSize(&camera), func() error {
		result, err = r.Reader.ReadSegment(ctx, cameraID, epoch, sequence)
		return err
	})
	return result, err
}

func (r limitedReader) ReadListedSegment(ctx context.Context, info videolog.SegmentInfo) (result segment.Segment,
	err error) {
	err = r.limiter.RunRead(ctx, info.Camera, int64(info.Size), func() error {
		result, err = r.Reader.ReadListedSegment(ctx, info)
		return err
	})
	return result, err
}
