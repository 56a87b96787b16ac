package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/faircam/faircam/internal/bufferpool"
)

const (
	gcTuningInterval = time.Second
	poolTrimInterval = 10 * time.Second
	minGarbageBytes  = 16 << 20
	minGCPercent     = 5
	defaultGCPercent = 100
)

// manageMemory trims the buffer pool and, unless GOGC is set, paces the garbage collector until ctx ends.
func manageMemory(ctx context.Context) {
	trims, tunings := time.Tick(poolTrimInterval), time.Tick(gcTuningInterval)
	if os.Getenv("GOGC") != "" {
		tunings = nil
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	currentPercent := defaultGCPercent
	for {
		select {
		case <-trims:
			bufferpool.DropIdleBuffers()
		case <-tunings:
			metrics.Read(samples)
			// SetGCPercent stops the world.
			if percent := computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()); percent != currentPercent {
				debug.SetGCPercent(percent)
				currentPercent = percent
			}
		case <-ctx.Done():
			return
		}
	}
}

// computeGCPercent allows as much garbage as a collection has to scan. Go's default allows as much as
// the live heap, which here is mostly video that costs nothing to mark (journal/buffer-memory.md).
func computeGCPercent(liveBytes, scannableBytes uint64) int {
	percent := int(100 * max(scannableBytes, minGarbageBytes) / max(liveBytes, 1))
	return min(max(percent-percent%minGCPercent, minGCPercent), defaultGCPercent)
}
