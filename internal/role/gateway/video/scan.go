package video

import (
	"context"
	"sync"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	// sharedSegmentCount segments at the start of a response come from the cache, which covers short
	// clips and HLS. The rest of a long response would only evict what those share.
	sharedSegmentCount = 16
	// maxScannerCount bounds the connections of scanners, and the socket buffers of stalled ones.
	maxScannerCount = 32
)

// scannerSlots allows each camera one scanner, so that further viewers of an incident share their reads.
type scannerSlots struct {
	mutex   sync.Mutex
	cameras map[string]bool
}

func (s *scannerSlots) acquireSlot(camera string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cameras[camera] || len(s.cameras) == maxScannerCount {
		return false
	}
	s.cameras[camera] = true
	return true
}

func (s *scannerSlots) releaseSlot(camera string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.cameras, camera)
}

// responseReader reads the pages of one response, first from the cache and then with a scanner.
type responseReader struct {
	library   *Library
	camera    string
	interval  clock.Interval
	handle    func(Chunk) error
	scanner   *videolog.Scanner // nil without a slot
	readCount int
}

func (r *responseReader) close() {
	if r.scanner != nil {
		r.scanner.Close()
		r.library.scannerSlots.releaseSlot(r.camera)
	}
}

func (r *responseReader) readPage(ctx context.Context, segments []videolog.SegmentInfo) error {
	sharedCount := max(sharedSegmentCount-r.readCount, 0)
	r.readCount += len(segments)
	if r.scanner == nil && len(segments) >= sharedCount+videolog.MinScanLength &&
		r.library.scannerSlots.acquireSlot(r.camera) {
		r.scanner = r.library.reader.NewScanner()
	}
	if r.scanner == nil {
		sharedCount = len(segments)
	}
	err := r.library.readSegments(ctx, segments[:sharedCount], r.interval, r.handle)
	for upcoming := segments[sharedCount:]; err == nil && len(upcoming) > 0; upcoming = upcoming[1:] {
		stored, readErr := r.scanner.ReadNext(ctx, upcoming)
		err = deliverChunk(upcoming[0], stored.Body, readErr, r.interval, r.handle)
		stored.Body.Release()
	}
	return err
}
