package apiclient

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
)

const maxSegmentPreallocation = 16 << 20

// ListSegments returns the acknowledged segments that overlap [start, end), in order. A zero time
// leaves its bound open, here and in the other range queries.
func (c *Client) ListSegments(ctx context.Context, camera string, start, end time.Time) ([]api.Segment, error) {
	return ListAll[api.Segment](ctx, c, BuildPath("cameras", camera, "segments"), BuildRangeQuery(start, end))
}

// ReadSegment appends a segment's bytes to buffer, which may be nil, and returns the result.
func (c *Client) ReadSegment(ctx context.Context, camera, segmentID string, buffer []byte) ([]byte, error) {
	response, err := c.Open(ctx, BuildPath("cameras", camera, "segments", segmentID), nil)
	if err != nil {
		return buffer, err
	}
	defer response.Body.Close()
	output := bytes.NewBuffer(buffer)
	output.Grow(int(min(response.ContentLength, maxSegmentPreallocation)) + bytes.MinRead)
	if _, err := output.ReadFrom(response.Body); err != nil {
		return buffer, fmt.Errorf("read segment %s of camera %s: %w", segmentID, camera, err)
	}
	return output.Bytes(), nil
}

// ReadSegments calls handle, in order, with each segment that overlaps [start, end). body is valid only during the
// call. It lies in buffer, which may be nil, and which ReadSegments grows and returns.
func (c *Client) ReadSegments(ctx context.Context, camera string, start, end time.Time, buffer []byte,
	handle func(segmentID string, body []byte)) ([]byte, error) {
	return c.readArchive(ctx, BuildPath("cameras", camera, "segments.tar"), BuildRangeQuery(start, end), buffer, handle)
}

// ReadSegmentBatch is ReadSegments for up to api.MaxSegmentBatchLength names of the form CAMERA/SEGMENT_ID, in any
// order. readError is the *api.Problem that ReadSegment would have returned for the name, or nil.
func (c *Client) ReadSegmentBatch(ctx context.Context, names []string, buffer []byte,
	handle func(name string, body []byte, readError error)) ([]byte, error) {
	return c.readArchive(ctx, "/segments.tar", url.Values{"id": {strings.Join(names, ",")}}, buffer,
		func(entryName string, body []byte) {
			name, hasFailed := strings.CutSuffix(entryName, api.FailedEntrySuffix)
			if !hasFailed {
				handle(name, body, nil)
				return
			}
			problem := &api.Problem{}
			handle(name, nil, cmp.Or(json.Unmarshal(body, problem), error(problem)))
		})
}

func (c *Client) readArchive(ctx context.Context, path string, query url.Values, buffer []byte,
	handle func(name string, body []byte)) ([]byte, error) {
	response, err := c.Open(ctx, path, query)
	if err != nil {
		return buffer, err
	}
	defer response.Body.Close()
	archive, output := tar.NewReader(bufio.NewReader(response.Body)), bytes.NewBuffer(buffer)
	for {
		output.Reset()
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			_, err = io.Copy(io.Discard, response.Body) // so that the connection is reused
			return output.Bytes(), err
		} else if err == nil {
			output.Grow(int(min(header.Size, maxSegmentPreallocation)) + bytes.MinRead)
			_, err = output.ReadFrom(archive)
		}
		if err != nil {
			return output.Bytes(), fmt.Errorf("read the reply of GET %s: %w", path, err)
		}
		handle(header.Name, output.Bytes())
	}
}

// ListGaps returns the gaps in [start, end), in order.
func (c *Client) ListGaps(ctx context.Context, camera string, start, end time.Time) ([]api.Gap, error) {
	return ListAll[api.Gap](ctx, c, BuildPath("cameras", camera, "gaps"), BuildRangeQuery(start, end))
}

// GetTimeline returns the recorded intervals, gaps, holds and alerts in [start, end).
func (c *Client) GetTimeline(ctx context.Context, camera string, start, end time.Time) (api.Timeline, error) {
	return Fetch[api.Timeline](ctx, c, http.MethodGet, BuildPath("cameras", camera, "timeline"),
		BuildRangeQuery(start, end), nil)
}

// OpenVideo streams [start, end) as an MP4 file. A read returns an error other than io.EOF when the
// gateway could not complete the file.
func (c *Client) OpenVideo(ctx context.Context, camera string, start, end time.Time) (io.ReadCloser, error) {
	response, err := c.Open(ctx, BuildPath("cameras", camera, "video.mp4"), BuildRangeQuery(start, end))
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// CreateHold keeps an interval of a camera's video past retention.
func (c *Client) CreateHold(ctx context.Context, camera string, request api.HoldRequest) (api.Hold, error) {
	return Fetch[api.Hold](ctx, c, http.MethodPost, BuildPath("cameras", camera, "holds"), nil, request)
}

// ListHolds returns the holds of one camera, or of every camera when camera is empty.
func (c *Client) ListHolds(ctx context.Context, camera string) ([]api.Hold, error) {
	return ListAll[api.Hold](ctx, c, "/holds", url.Values{"camera": {camera}})
}

// ReleaseHold lets the video of a hold expire.
func (c *Client) ReleaseHold(ctx context.Context, camera, holdID string) error {
	return c.Call(ctx, http.MethodDelete, BuildPath("cameras", camera, "holds", holdID), nil, nil, nil)
}
