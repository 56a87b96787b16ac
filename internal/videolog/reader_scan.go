package videolog

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/transport"
)

const (
	// MinScanLength is the number of consecutive segments on one node that justifies a connection.
	MinScanLength = 8

	// A Scanner has at most this many segments, or bytes, requested and not yet received.
	maxScanWindowLength = 64
	maxScanWindowBytes  = 4 << 20
	// A node that fails or exceeds scanTimeout gets no connection from that Scanner for scanBackoff.
	scanTimeout = 500 * time.Millisecond
	scanBackoff = 10 * time.Second
)

// Scanner reads a long list of segments in order, over a connection of its own. That takes less CPU
// than ReadListedSegment, and its read-ahead delays no other reader (journal/mp4-export.md). One
// goroutine uses it.
type Scanner struct {
	reader   *Reader
	stream   *transport.ReadStream // nil without a connection
	node     string
	failedAt map[string]time.Time
	// requestedCount is the number of upcoming segments that stream has requested.
	requestedCount int
}

// NewScanner returns a scanner, which the caller closes.
func (r *Reader) NewScanner() *Scanner { return &Scanner{reader: r, failedAt: map[string]time.Time{}} }

// Close closes the scanner's connection.
func (s *Scanner) Close() {
	if s.stream != nil {
		s.stream.Close()
	}
	s.stream, s.requestedCount = nil, 0
}

// ReadNext is ReadListedSegment for upcoming[0]. upcoming is the unread part of a result of
// ListSegments, so the next call must pass upcoming[1:] unless that is empty.
func (s *Scanner) ReadNext(ctx context.Context, upcoming []SegmentInfo) (segment.Segment, error) {
	if err := ctx.Err(); err != nil {
		return segment.Segment{}, err
	}
	if s.connectToHolder(ctx, upcoming) {
		received, err := s.receiveSegment(upcoming)
		if err != nil {
			s.failedAt[s.node] = time.Now()
			s.Close()
		} else if s.reader.openSegment(&received, upcoming[0].Header, s.getFormat(upcoming[0].Header)) == nil {
			return received, nil
		}
		received.Body.Release()
	}
	return s.reader.ReadListedSegment(ctx, upcoming[0]) // finds another copy, or the cause of its absence
}

func (s *Scanner) getFormat(id segment.Header) cluster.EpochFormat {
	camera, _ := s.reader.control.GetCamera(id.Camera)
	if epoch, found := camera.GetEpoch(id.Epoch); found {
		return epoch.Format
	}
	return cluster.FormatEncrypted
}

// connectToHolder reports whether the stream leads to a holder of upcoming[0].
func (s *Scanner) connectToHolder(ctx context.Context, upcoming []SegmentInfo) bool {
	holders := upcoming[0].Nodes
	if s.stream != nil && slices.Contains(holders, s.node) {
		return true
	}
	for _, index := range rand.Perm(len(holders)) {
		node := holders[index]
		if time.Since(s.failedAt[node]) < scanBackoff || countHeldPrefix(upcoming, node) < MinScanLength {
			continue
		}
		stream, err := s.reader.client.OpenReadStream(ctx, node, scanTimeout)
		if err == nil {
			s.Close()
			s.stream, s.node = stream, node
			return true
		}
		s.failedAt[node] = time.Now()
	}
	return false
}

// countHeldPrefix returns how many of the first maxScanWindowLength segments node holds without a hole.
func countHeldPrefix(segments []SegmentInfo, node string) (count int) {
	for count < min(len(segments), maxScanWindowLength) && slices.Contains(segments[count].Nodes, node) {
		count++
	}
	return count
}

// receiveSegment refills the window once it is half empty, and receives upcoming[0].
func (s *Scanner) receiveSegment(upcoming []SegmentInfo) (segment.Segment, error) {
	windowLength, heldCount := 0, countHeldPrefix(upcoming, s.node)
	for size := 0; windowLength < heldCount && size < maxScanWindowBytes; windowLength++ {
		size += int(upcoming[windowLength].Size)
	}
	if s.requestedCount <= windowLength/2 {
		if err := s.stream.RequestSegments(upcoming[s.requestedCount:windowLength]); err != nil {
			return segment.Segment{}, err
		}
		s.requestedCount = windowLength
	}
	s.requestedCount--
	response, err := s.stream.ReceiveResponse()
	return response.Segment, err
}
