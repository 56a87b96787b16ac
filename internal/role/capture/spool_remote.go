package capture

import (
	"context"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog"
)

// errProcessStopping ends the wait for a remote segment. Its spool file must stay for the next process.
var errProcessStopping = fmt.Errorf("the process is stopping: %w", errNotInBacklog)

// remoteSpool takes what exceeds the spool's quota while a camera's writer cannot seal its predecessor's epoch,
// although other record nodes work. The local file then has an unencrypted header and a videolog.RemoteHandle
// instead of a body, and does not count toward the quota.
type remoteSpool struct {
	// ctx ends when the process is stopping. That ends retries, and no attempt.
	ctx    context.Context
	sender *videolog.Sender
}

func (f spoolFile) isRemote() bool { return !f.header.Encrypted }

func (s *spool) writeRemoteSegment(path string, plaintext segment.Segment) error {
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	handle, err := s.remote.sender.StoreRemotely(ctx, plaintext)
	if errors.Is(err, videolog.ErrNotBlocked) {
		return errSpoolFull
	} else if err != nil {
		return errors.Join(errSpoolFull, err)
	}
	encoded, err := cbor.Marshal(handle)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(s.fileSystem, path, segment.AppendHeader(nil, plaintext.Header), encoded)
}

// readRemoteSegment waits for as long as the holders are unreachable.
func (s *spool) readRemoteSegment(stored spoolFile) (segment.Segment, error) {
	content, err := vfs.ReadFile(s.fileSystem, stored.path)
	if err == nil {
		_, content, err = segment.ParseHeader(content)
	}
	var handle videolog.RemoteHandle
	if err == nil {
		err = cbor.Unmarshal(content, &handle)
	}
	if err != nil {
		return segment.Segment{}, fmt.Errorf("read spool file %s: %w", stored.path, err)
	}
	for {
		loaded, err := s.remote.sender.LoadRemotely(context.Background(), stored.header.Camera, handle)
		if err == nil {
			return segment.Segment{Header: stored.header, Body: loaded.Body}, nil
		}
		err = fmt.Errorf("read the segment of spool file %s: %w", stored.path, err)
		if !errors.Is(err, videolog.ErrUnavailable) {
			return segment.Segment{}, err
		}
		s.reportError(err)
		if !concurrency.Sleep(s.remote.ctx, redialInterval) {
			return segment.Segment{}, errProcessStopping
		}
	}
}
