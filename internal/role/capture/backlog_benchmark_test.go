package capture

import (
	"fmt"
	"testing"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// BenchmarkSecondOfAnOutage is one new segment and ten ticks of a camera that has spooled for a minute or for 72 hours.
func BenchmarkSecondOfAnOutage(b *testing.B) {
	for _, segmentCount := range []int{60, 72 * 3600} {
		b.Run(fmt.Sprint(segmentCount), func(b *testing.B) {
			held := newBacklog(testCameraID, newSpool(vfs.NewMemory(), "spool", 1<<40, nil, nil), &memoryBudget{})
			newSpooled := func() *backlogSegment {
				return &backlogSegment{isEncoded: true, file: spoolFile{header: segment.Header{Camera: testCameraID}}}
			}
			for range segmentCount {
				entry := newSpooled()
				held.lastSerial++
				entry.serial, held.segments = held.lastSerial, append(held.segments, entry)
			}
			for b.Loop() {
				held.push(newSpooled())
				for range 10 {
					held.spoolUnhandledSegments(nil)
				}
				held.segments = held.segments[1:]
			}
		})
	}
}
