package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	defaultMaxBodyBytes = 1 << 20
	// maxBodyValueCount bounds the JSON values of a body, or of one item of a batch. Validation allocates about 1 KB for
	// an invalid value of 3 bytes, so the body's size does not bound its memory. The largest camera has 3,500 values.
	maxBodyValueCount = 16_000
	// A body above smallBodyBytes is read only while it has one of bodySlots. Usual requests are smaller.
	smallBodyBytes = 1 << 10
)

var bodyFormats = map[string]huma.Format{
	"application/json": {Marshal: marshalBody, Unmarshal: unmarshalBody},
	"json":             {Marshal: marshalBody, Unmarshal: unmarshalBody},
}

// unmarshalBody refuses data with more than maxBodyValueCount values, unless target decodes itself.
func unmarshalBody(data []byte, target any) error {
	if _, decodesItself := target.(json.Unmarshaler); !decodesItself {
		// Every value but the outermost follows one of these bytes or a colon, which follows one of them.
		if count := bytes.Count(data, []byte(",")) + bytes.Count(data, []byte("[")) +
			bytes.Count(data, []byte("{")); count > maxBodyValueCount {
			return fmt.Errorf("it has about %d values: send at most %d", count, maxBodyValueCount)
		}
	}
	return json.Unmarshal(data, target)
}

// bodySlots bounds the requests whose bodies are in memory. Anonymous callers and batches have slots of their own, so
// that they delay no other request.
type bodySlots struct {
	anonymous, ordinary, batch *semaphore.Weighted
}

func newBodySlots() bodySlots {
	return bodySlots{
		anonymous: semaphore.NewWeighted(8), ordinary: semaphore.NewWeighted(32), batch: semaphore.NewWeighted(1),
	}
}

// runInSlot calls serve once the call's body has a slot, if it needs one.
func (b bodySlots) runInSlot(call *request, serve func()) {
	size, slots := cmp.Or(call.route.maxBodyBytes, defaultMaxBodyBytes), b.ordinary
	if length := call.httpRequest.ContentLength; length >= 0 {
		size = min(size, length)
	}
	if call.route.public {
		slots = b.anonymous
	} else if size > defaultMaxBodyBytes {
		slots = b.batch
	}
	if size > smallBodyBytes && call.route.method != http.MethodGet {
		ctx, cancel := context.WithTimeout(call, bodyReadTimeout)
		defer cancel()
		if slots.Acquire(ctx, 1) != nil {
			writeProblem(call.writer, newProblem(http.StatusServiceUnavailable,
				"this gateway is processing other large requests: retry, or use another gateway"))
			return
		}
		defer slots.Release(1)
	}
	serve()
}

// prepareBody bounds the time for a request's body, and accepts it as people send it: with any
// declared type, since curl -d declares a form, and with the byte order mark that some editors save.
func prepareBody(writer *responseWriter, httpRequest *http.Request) *http.Request {
	if httpRequest.ContentLength == 0 {
		return httpRequest
	}
	_ = writer.controller.SetReadDeadline(time.Now().Add(bodyReadTimeout)) // fails only on a closed connection
	// net/http inspects the type of the original Body
	prepared := *httpRequest
	prepared.Header.Set("Content-Type", "application/json")
	prepared.Body = io.NopCloser(transform.NewReader(httpRequest.Body, unicode.BOMOverride(transform.Nop)))
	return &prepared
}
