package gateway

import (
	"net/http"
	"slices"
	"time"
)

// writeChunkSize is how much a client must accept within the write timeout.
const writeChunkSize = 512 << 10

// responseWriter gives each write its own deadline, so that a stalled client releases its resources
// while a slow one may take as long as it needs.
type responseWriter struct {
	http.ResponseWriter
	controller   *http.ResponseController
	writeTimeout time.Duration
	// beforeHeader, if set, runs once with the status before any byte is sent.
	beforeHeader func(status int)
	status       int
	// failed is true after a write error, which is the client's doing.
	failed bool
}

func newResponseWriter(writer http.ResponseWriter, writeTimeout time.Duration) *responseWriter {
	return &responseWriter{
		ResponseWriter: writer, controller: http.NewResponseController(writer), writeTimeout: writeTimeout,
	}
}

// Unwrap lets http.ResponseController reach the connection.
func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *responseWriter) WriteHeader(status int) {
	if w.status != 0 {
		return
	}
	w.status = status
	if w.beforeHeader != nil {
		w.beforeHeader(status)
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	defer w.clearDeadline()
	writtenSize := 0
	for chunk := range slices.Chunk(data, writeChunkSize) {
		w.extendDeadline()
		size, err := w.ResponseWriter.Write(chunk)
		writtenSize += size
		if err != nil {
			w.failed = true
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

// FlushError sends the buffered bytes.
func (w *responseWriter) FlushError() error {
	w.WriteHeader(http.StatusOK)
	w.extendDeadline()
	defer w.clearDeadline()
	err := w.controller.Flush()
	w.failed = w.failed || err != nil
	return err
}

func (w *responseWriter) extendDeadline() {
	_ = w.controller.SetWriteDeadline(time.Now().Add(w.writeTimeout)) // fails only on a closed connection
}

// clearDeadline is needed for HTTP/2, which resets a stream at its deadline even if no write is waiting.
func (w *responseWriter) clearDeadline() { _ = w.controller.SetWriteDeadline(time.Time{}) }
