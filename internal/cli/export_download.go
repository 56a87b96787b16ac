package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/concurrency"
)

const (
	// resumeTimeout is how long an interrupted export looks for a gateway that continues it.
	resumeTimeout = time.Minute
	// minRereadRate is the lowest expected rate, in bytes a second, at which a gateway reads the part that it omits.
	minRereadRate = 5 << 20
	// maxRestartCount is how often an export starts again from offset 0 after errPartsDiffer.
	maxRestartCount = 2
)

var errPartsDiffer = errors.New("the recording changed while the download was interrupted")

// resumableDownload continues an export after interruptions. The manifest's hash covers the whole video, so a recording
// that changed in between fails the verification. See restartIfPartsDiffer.
type resumableDownload struct {
	client                *apiclient.Client
	path, offsetParameter string
	query                 url.Values
	// offset is the number of bytes that the receiver has stored.
	offset int64
	// hasResumed is true once a response has been requested from an offset above 0.
	hasResumed bool
}

// restartIfPartsDiffer repeats export after errPartsDiffer, since late frames can change bytes that it had received.
func restartIfPartsDiffer(export func() error) error {
	for restartCount := 0; ; restartCount++ {
		err := export()
		if !errors.Is(err, errPartsDiffer) {
			return err
		}
		if restartCount == maxRestartCount {
			return fmt.Errorf("no file was written: repeat the command (%w)", err)
		}
		printNote("Starting again, because %v.", errPartsDiffer)
	}
}

// wrapVerificationError adds errPartsDiffer to the failed verification of a file that several responses have written.
func (d *resumableDownload) wrapVerificationError(err error) error {
	if d.hasResumed {
		return fmt.Errorf("%w: %w", errPartsDiffer, err)
	}
	return err
}

// receiveAll passes responses to receive until it succeeds, fails to write a file or returns a backoff.PermanentError.
func (d *resumableDownload) receiveAll(ctx context.Context, receive func(*http.Response) error) error {
	policy, furthestOffset := backoff.NewExponentialBackOff(), int64(-1)
	var deadline time.Time
	for hasStarted := false; ; {
		usedURL := d.client.GetURL()
		err := d.receiveResponse(ctx, func(response *http.Response) error {
			hasStarted = true
			return receive(response)
		})
		_, isPermanent := errors.AsType[*backoff.PermanentError](err)
		_, isLocal := errors.AsType[*fs.PathError](err)
		status := apiclient.GetStatusCode(err)
		if err == nil || !hasStarted || isPermanent || isLocal || status != 0 && status < http.StatusInternalServerError {
			return err
		}
		if d.client.GetURL() == usedURL { // That gateway may be cut off from the record nodes.
			d.client.UseNextGateway()
		}
		if d.offset > furthestOffset {
			furthestOffset, deadline = d.offset, time.Now().Add(resumeTimeout)
			policy.Reset()
		}
		if time.Now().After(deadline) || !concurrency.Sleep(ctx, min(policy.NextBackOff(), time.Until(deadline))) {
			return fmt.Errorf("the gateway could not complete the export, and no file was written: repeat the command (%w)", err)
		}
	}
}

func (d *resumableDownload) receiveResponse(ctx context.Context, receive func(*http.Response) error) error {
	client := d.client.WithExtraTimeout(time.Duration(d.offset/minRereadRate) * time.Second)
	defer client.Close()
	d.hasResumed = d.hasResumed || d.offset > 0
	d.query.Set(d.offsetParameter, strconv.FormatInt(d.offset, 10))
	response, err := client.Open(ctx, d.path, d.query)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return receive(response)
}

// receiveParts appends the video of one response to the writer that openVideo returns, and returns the manifest.
func (d *resumableDownload) receiveParts(response *http.Response, progress io.Writer,
	openVideo func(name string) (io.Writer, error)) ([]byte, error) {
	_, parameters, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	parts := multipart.NewReader(bufio.NewReaderSize(io.TeeReader(response.Body, progress), downloadBufferSize),
		parameters["boundary"])
	part, err := parts.NextRawPart()
	if err != nil {
		return nil, err
	}
	video, err := openVideo(part.FileName())
	if err != nil {
		return nil, backoff.Permanent(err)
	}
	size, err := io.Copy(video, part)
	if d.offset += size; err != nil {
		return nil, err
	}
	if part, err = parts.NextRawPart(); err != nil {
		return nil, err
	}
	return io.ReadAll(part)
}
