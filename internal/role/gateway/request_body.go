package gateway

import (
	"io"
	"net/http"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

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
