package cli

import (
	"bufio"
	"context"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"net/url"
	"strconv"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

// resumeTimeout is how long an interrupted export looks for a gateway that continues it.
const resumeTimeout = time.Minute

// evidenceDownload reads an export's video, and continues it after an interruption. The manifest's hash covers the
// whole video, so a recording that changed in between fails the verification.
type evidenceDownload struct {
	ctx      context.Context
	session  *Session
	camera   string
	query    url.Values
	progress *downloadProgress

	body  io.Closer
	parts *multipart.Reader
	part  *multipart.Part
	// The current response began at openedOffset.
	offset, openedOffset int64
}

func (d *evidenceDownload) openResponse() error {
	d.close()
	d.query.Set("video_offset", strconv.FormatInt(d.offset, 10))
	//nolint:bodyclose // d.close closes it.
	response, err := d.session.Open(d.ctx, apiclient.BuildPath("cameras", d.camera, "evidence"), d.query)
	if err != nil {
		return err
	}
	if d.progress == nil {
		estimatedSize, _ := strconv.ParseInt(response.Header.Get(api.EstimatedSizeHeader), 10, 64)
		d.progress = newDownloadProgress(estimatedSize)
	}
	_, parameters, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	d.body, d.openedOffset = response.Body, d.offset
	d.parts = multipart.NewReader(bufio.NewReaderSize(io.TeeReader(response.Body, d.progress), downloadBufferSize),
		parameters["boundary"])
	d.part, err = d.parts.NextRawPart()
	return err
}

func (d *evidenceDownload) Read(output []byte) (int, error) {
	size, err := d.part.Read(output)
	d.offset += int64(size)
	if err == nil || errors.Is(err, io.EOF) || d.offset == d.openedOffset {
		return size, err
	}
	_, err = backoff.Retry(d.ctx, func() (any, error) {
		return nil, d.openResponse()
	}, backoff.WithMaxElapsedTime(resumeTimeout))
	return size, err
}

func (d *evidenceDownload) close() {
	if d.body != nil {
		_ = d.body.Close()
	}
}
