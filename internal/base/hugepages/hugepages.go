// Package hugepages moves the Go heap to transparent huge pages, which saves TLB misses in every pass over video, and most
// of the cost of pinning it for direct I/O (journal/huge-pages.md).
//
// MADV_HUGEPAGE would let any page fault wait for memory compaction. Here only a background goroutine does, after the heap
// has grown. GODEBUG=disablethp=1 turns it off.
package hugepages

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/faircam/faircam/internal/base/tick"
)

const (
	checkInterval = time.Second
	// The heap is collapsed once minFaultCount pages are new, and calmCheckCount intervals in a row had fewer than
	// burstFaultCount. A burst of video needs the CPU for seconds after its memory has stopped growing.
	minFaultCount   = 256
	burstFaultCount = 4096
	calmCheckCount  = 5
)

// MaintainHeap returns when ctx ends, or when it finds that the system has no MADV_COLLAPSE (Linux 6.1).
func MaintainHeap(ctx context.Context) { runCollapses(ctx, countPageFaults, collapseHeap) }

func runCollapses(ctx context.Context, countFaults func() int64, collapse func() error) {
	var collapsedCount, previousCount int64
	calmCount := 0
	for tick.Sleep(ctx, checkInterval) {
		count := countFaults()
		if calmCount++; count-previousCount >= burstFaultCount {
			calmCount = 0
		}
		if count-collapsedCount >= minFaultCount && calmCount >= calmCheckCount {
			err := collapse()
			if errors.Is(err, errors.ErrUnsupported) {
				return
			}
			// EAGAIN means that a page was pinned for I/O. After ENOMEM, an immediate attempt would only compact in vain.
			if !errors.Is(err, syscall.EAGAIN) {
				collapsedCount = count
			}
		}
		previousCount = count
	}
}

func countPageFaults() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return usage.Minflt
}
