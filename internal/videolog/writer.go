package videolog

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// TakeoverOptions configures Sender.TakeOver.
type TakeoverOptions struct {
	// RequestsYield asks the previous writer to stop, and fences it only if it does not within a second. After a yield,
	// the takeover needs no further call to control. It needs cluster.FormatVersion3.
	RequestsYield bool
	// OnAcknowledge is called in order for each acknowledged segment. It must not block.
	OnAcknowledge func(header segment.Header, machines []string)
	// IsInputOffline, if set, reports that the caller has nothing to append and receives no video, so that imports may
	// pass the end of the log at once. It must not block.
	IsInputOffline func() bool
}

// Writer appends to one camera's log. It is safe for concurrent use.
type Writer struct {
	sender *Sender
	camera string
	core   *protocol.Writer
	fenced chan struct{}
	// changed is closed at the next change of core. It is nil while nobody waits.
	changed chan struct{}
}

// TakeOver opens an epoch, and fences and seals the earlier ones. It retries until ctx ends, unless
// control refuses because this node is not the camera's owner.
func (s *Sender) TakeOver(ctx context.Context, camera string, options TakeoverOptions) (*Writer, error) {
	defer s.observeTakeoverPhase("total", time.Now())
	coreOptions := protocol.WriterOptions{IsInputOffline: options.IsInputOffline, RequestsYield: options.RequestsYield}
	if options.OnAcknowledge != nil {
		coreOptions.OnAcknowledge = func(header segment.Header, machines []string) {
			s.callbacks = append(s.callbacks, func() { options.OnAcknowledge(header, machines) })
		}
	}
	return s.openWriter(ctx, camera, coreOptions)
}

func (s *Sender) openWriter(ctx context.Context, camera string, options protocol.WriterOptions) (*Writer, error) {
	w := &Writer{sender: s, camera: camera, fenced: make(chan struct{})}
	signalFenced := sync.OnceFunc(func() { close(w.fenced) })
	options.OnChange = func() {
		if err := w.core.Err(); err != nil && !errors.Is(err, ErrClosed) {
			signalFenced()
		}
		if w.changed != nil {
			close(w.changed)
			w.changed = nil
		}
	}
	s.runCore(func() { w.core = s.core.OpenWriter(camera, options) })
	if err := w.waitUntil(ctx, w.core.IsReady); err != nil {
		w.Close()
		return nil, fmt.Errorf("open the log of camera %q: %w", camera, err)
	}
	return w, nil
}

// waitUntil evaluates condition with the mutex held, after each change, until it is true.
func (w *Writer) waitUntil(ctx context.Context, condition func() bool) (err error) {
	for {
		var changed chan struct{}
		w.sender.runCore(func() {
			if err = w.core.Err(); err != nil || condition() {
				return
			}
			if w.changed == nil {
				w.changed = make(chan struct{})
			}
			changed = w.changed
		})
		if changed == nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-w.sender.ctx.Done():
			return ErrClosed
		}
	}
}

// PreviousEnd returns the time before which the log was already closed at takeover, or zero.
func (w *Writer) PreviousEnd() (end clock.Time) {
	w.sender.runCore(func() { end = w.core.PreviousEnd() })
	return end
}

// WaitForCredit blocks while the window is full.
func (w *Writer) WaitForCredit(ctx context.Context) error { return w.waitUntil(ctx, w.core.HasCredit) }

// Append queues a plaintext segment, which must not start before the previous one's End or before
// PreviousEnd. It blocks while the window is full. It takes the body's reference only on success.
func (w *Writer) Append(ctx context.Context, s segment.Segment) error {
	for {
		if err := w.waitUntil(ctx, w.core.HasCredit); err != nil {
			return err
		}
		if hadCredit, err := w.tryAppend(s); hadCredit {
			return err
		}
	}
}

func (w *Writer) tryAppend(s segment.Segment) (hadCredit bool, err error) {
	w.sender.runCore(func() {
		hadCredit = w.core.HasCredit()
		if hadCredit {
			err = w.core.Append(s)
		}
	})
	return hadCredit, err
}

// Fenced is closed when another writer has taken over.
func (w *Writer) Fenced() <-chan struct{} { return w.fenced }

// Flush waits until every appended segment is acknowledged and OnAcknowledge has returned for it.
func (w *Writer) Flush(ctx context.Context) error {
	if err := w.waitUntil(ctx, func() bool { return w.core.GetStatus().UnacknowledgedCount == 0 }); err != nil {
		return err
	}
	notified := make(chan struct{})
	w.sender.runCore(func() { w.sender.callbacks = append(w.sender.callbacks, func() { close(notified) }) })
	<-notified
	return nil
}

// GetStatus returns the writer's progress.
func (w *Writer) GetStatus() (status WriterStatus) {
	w.sender.runCore(func() { status = w.core.GetStatus() })
	return status
}

// CopyBody returns a plaintext copy of the unacknowledged segment that starts at start and has checksum, or nil if the
// window has no intact one.
func (w *Writer) CopyBody(start clock.Time, checksum uint32) *bufferpool.Buffer {
	var stored segment.Segment
	var found bool
	w.sender.runCore(func() { stored, found = w.core.RetainSegment(start) })
	if !found {
		return nil
	}
	defer stored.Body.Release()
	copied := segment.Segment{Header: stored.Header, Body: bufferpool.Copy(stored.Body.Bytes)}
	if copied.CRC32C != checksum || w.sender.reader.cipher.Decrypt(&copied) != nil {
		copied.Body.Release()
		return nil
	}
	return copied.Body
}

// Close stops the writer and returns its unacknowledged plaintext segments. Without any, the sender
// seals the epoch in the background.
func (w *Writer) Close() (unacknowledged []segment.Segment) {
	w.sender.runCore(func() { unacknowledged = w.core.Close(nil) })
	return unacknowledged
}
