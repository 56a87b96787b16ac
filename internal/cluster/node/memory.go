package node

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
)

const (
	garbageCheckInterval = time.Second
	poolTrimInterval     = 10 * time.Second
	minGarbageBytes      = 12 << 20
	// A heap may hold these shares of its live and of its scannable bytes as garbage.
	liveBytesPerGarbageByte      = 20
	scannableBytesPerGarbageByte = 4
)

// manageMemory trims the buffer pool and, unless GOGC is set, starts garbage collections until ctx ends.
func manageMemory(ctx context.Context) {
	trims, checks := time.Tick(poolTrimInterval), time.Tick(garbageCheckInterval)
	if os.Getenv("GOGC") != "" {
		checks = nil
	}
	var pacer collectionPacer
	for {
		select {
		case <-trims:
			bufferpool.DropIdleBuffers()
		case <-checks:
			if pacer.isCollectionDue(readHeapSample()) {
				runtime.GC()
			}
		case <-ctx.Done():
			return
		}
	}
}

type heapSample struct {
	cycleCount, liveBytes, scannableBytes int64
	// totalGarbageBytes is all allocation so far, except for the buffers that the pool still reuses.
	totalGarbageBytes int64
}

func readHeapSample() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"},
		{Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(samples)
	getValue := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	return heapSample{getValue(0), getValue(1), getValue(2), getValue(3) - bufferpool.GetNetGrowthBytes()}
}

// collectionPacer allows garbage in proportion to what a collection has to scan. Go's default allows as much as the
// live heap, which here is mostly video that costs nothing to mark (journal/buffer-memory.md). A low GC
// percent would bound the garbage too, but then a burst of video starts one collection after another
// and blocks every goroutine that allocates (journal/reconnect-storm.md).
type collectionPacer struct {
	previous     heapSample
	garbageBytes int64 // since the last collection
	// scannableBytes is from the first sample after that collection. Later ones include the garbage, which is not scanned.
	scannableBytes int64
}

// isCollectionDue reports whether the garbage is nearer to its limit now than it will be at the next
// call. The caller must then collect.
func (p *collectionPacer) isCollectionDue(sample heapSample) bool {
	addedBytes := sample.totalGarbageBytes - p.previous.totalGarbageBytes
	hasRuntimeCollected := sample.cycleCount != p.previous.cycleCount
	if hasRuntimeCollected || p.garbageBytes == 0 {
		p.scannableBytes = sample.scannableBytes
	}
	p.previous = sample
	p.garbageBytes += addedBytes
	if hasRuntimeCollected {
		p.garbageBytes = 0
		return false
	}
	scanLimit := p.scannableBytes / scannableBytesPerGarbageByte
	if p.garbageBytes+addedBytes/2 < max(scanLimit, minGarbageBytes, sample.liveBytes/liveBytesPerGarbageByte) {
		return false
	}
	p.garbageBytes = 0
	p.previous.cycleCount++
	return true
}
