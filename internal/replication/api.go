// Package replication keeps each camera's log of segments on two machines.
package replication

import (
	"context"
	"errors"
	"time"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/segment"
)

// Errors of the Reader.
var (
	ErrNotFound    = errors.New("no such acknowledged segment")
	ErrExpired     = errors.New("the segment was deleted by retention")
	ErrUnavailable = errors.New("the nodes that hold the data are unreachable")
	ErrDataLost    = errors.New("no record node holds a valid copy")
)

// Errors of the Sender and the Writer.
var (
	ErrFenced         = errors.New("another writer has taken over the camera")
	ErrClosed         = errors.New("the writer is closed")
	ErrImportTooEarly = errors.New("the camera's current writer has not yet acknowledged past the imported segments")
)

// Store is the record node's local segment storage.
type Store interface {
	Append(s segment.Segment, done func(error))
	Read(ctx context.Context, camera string, epoch uint32, sequence uint64) (segment.Segment, error)
	ListHeaders(ctx context.Context, camera string, epoch uint32, firstSequence uint64, interval clock.Interval, limit int) ([]segment.Header, error)
	ListRuns(ctx context.Context, camera string, epoch uint32, interval clock.Interval) ([]segment.Run, error)
	GetHorizon(camera string) (segment.Run, cluster.GapCause)
}

// VerifySegment checks the stored form of s against its header without changing it.
func VerifySegment(cipher *segment.Cipher, s segment.Segment) error { return errors.ErrUnsupported }

// Replica is the record side. NewReplica(env, control, store) *Replica registers its handlers.
type Replica struct{}

// Run relearns the fences and returns when ctx ends.
func (r *Replica) Run(ctx context.Context) {}

// Ready is closed once the replica accepts writes.
func (r *Replica) Ready() <-chan struct{} { return nil }

// Drain refuses new writes and waits for the pending ones.
func (r *Replica) Drain(ctx context.Context) {}

// Sender is the capture side. NewSender(env, control, SenderConfig{}) *Sender starts it.
type Sender struct{}

// SenderConfig has the switches of the experimental controls. The zero value is the default.
type SenderConfig struct{}

// SenderStatus names the record nodes that the sender avoids.
type SenderStatus struct {
	SlowNodes        []string
	UnreachableNodes []string
	ReachableCount   int
}

// TakeoverOptions configures Sender.TakeOver.
type TakeoverOptions struct {
	// WaitUntil delays the fence, while the old owner progresses, until it has acknowledged this time.
	WaitUntil clock.Time
	// OnAcknowledge is called in order, without locks, for each acknowledged segment. It must not block.
	OnAcknowledge func(header segment.Header, machines []string)
}

// TakeOver opens an epoch, and fences and seals the earlier ones. It retries until ctx ends, unless
// control refuses because this node is not the camera's owner.
func (s *Sender) TakeOver(ctx context.Context, camera string, options TakeoverOptions) (*Writer, error) {
	return nil, errors.ErrUnsupported
}

// Import stores the frames of the ordered plaintext segments that lie in gaps of the camera. The
// caller keeps its references. After any error, including ErrImportTooEarly, it is safe to retry.
func (s *Sender) Import(ctx context.Context, camera string, segments []segment.Segment) error {
	return errors.ErrUnsupported
}

// GetStatus returns the state of the links.
func (s *Sender) GetStatus() SenderStatus { return SenderStatus{} }

// Close stops the sender, after the seals of closed writers are committed.
func (s *Sender) Close() {}

// Writer appends to one camera's log.
type Writer struct{}

// WriterStatus is a writer's progress.
type WriterStatus struct {
	AcknowledgedUntil   clock.Time
	UnacknowledgedCount int
	// Wait is the age of the oldest unacknowledged segment, or else the last one's latency.
	Wait time.Duration
}

// PreviousEnd returns the time before which the log was already closed at takeover, or zero.
func (w *Writer) PreviousEnd() clock.Time { return 0 }

// Append queues a plaintext segment, which must not start before the previous one's End or before
// PreviousEnd. It blocks while the window is full. It takes the body's reference only on success.
func (w *Writer) Append(ctx context.Context, s segment.Segment) error { return errors.ErrUnsupported }

// Fenced is closed when another writer has taken over.
func (w *Writer) Fenced() <-chan struct{} { return nil }

// Flush waits until every appended segment is acknowledged.
func (w *Writer) Flush(ctx context.Context) error { return errors.ErrUnsupported }

// GetStatus returns the writer's progress.
func (w *Writer) GetStatus() WriterStatus { return WriterStatus{} }

// Close stops the writer and returns its unacknowledged plaintext segments.
func (w *Writer) Close() []segment.Segment { return nil }

// Reader reads acknowledged segments on any node. NewReader(env, control) *Reader creates it.
type Reader struct{}

// MissingRange is an interval whose acknowledged segments cannot be read. Cause is expired,
// disk_full, unavailable or data_lost. Start is zero when it is unknown; clip it to the admission.
type MissingRange struct {
	clock.Interval
	Cause cluster.GapCause
}

// Coverage is what a camera's log holds in an interval.
type Coverage struct {
	// Runs overlap the interval, are not clipped to it, and are in time order.
	Runs []segment.Run
	// Missing is in time order, is clipped to the interval, and overlaps no run.
	Missing []MissingRange
	// AcknowledgedUntil is the End of the camera's newest visible segment. It is only a lower bound
	// unless Exact is set, which means that the owner answered or that every epoch is sealed.
	AcknowledgedUntil clock.Time
	Exact             bool
}

// SegmentInfo is a listed segment with the locations of its copies.
type SegmentInfo struct {
	segment.Header
	Nodes    []string
	Machines []string
}

// SegmentList is one page of segments. When Truncated, continue from the last segment's End.
type SegmentList struct {
	Segments  []SegmentInfo
	Missing   []MissingRange
	Truncated bool
}

// ListRuns returns the coverage of interval.
func (r *Reader) ListRuns(ctx context.Context, camera string, interval clock.Interval) (Coverage, error) {
	return Coverage{}, errors.ErrUnsupported
}

// ListSegments returns the first limit acknowledged segments that overlap interval, in time order.
func (r *Reader) ListSegments(ctx context.Context, camera string, interval clock.Interval, limit int) (SegmentList, error) {
	return SegmentList{}, errors.ErrUnsupported
}

// ReadSegment returns the verified plaintext of an acknowledged segment. The caller releases Body.
func (r *Reader) ReadSegment(ctx context.Context, camera string, epoch uint32, sequence uint64) (segment.Segment, error) {
	return segment.Segment{}, errors.ErrUnsupported
}

// ReadListedSegment is ReadSegment for a segment whose locations are known.
func (r *Reader) ReadListedSegment(ctx context.Context, info SegmentInfo) (segment.Segment, error) {
	return segment.Segment{}, errors.ErrUnsupported
}

// FindKeyframe returns the segment with the last keyframe at or before t from which the video is
// contiguous up to t. It returns false when there is none, such as when t lies in a gap.
func (r *Reader) FindKeyframe(ctx context.Context, camera string, t clock.Time) (SegmentInfo, bool, error) {
	return SegmentInfo{}, false, errors.ErrUnsupported
}

// Close closes the reader's connections.
func (r *Reader) Close() {}
