package hugepages

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"reflect"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	hugePageSize = 2 << 20
	// minResidentShare bounds the memory that a collapse adds, and leaves what Go has returned to the system alone.
	minResidentShare = 0.75
)

type addressRange struct{ start, end uintptr }

// collapseHeap works on the mapping of a heap object. Go grows its heap contiguously.
func collapseHeap() error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	mappings, err := self.ProcMaps()
	heapAddress := reflect.ValueOf(mappings).Pointer()
	for _, mapping := range mappings {
		if mapping.StartAddr <= heapAddress && heapAddress < mapping.EndAddr {
			return collapseRange(addressRange{mapping.StartAddr, mapping.EndAddr})
		}
	}
	return err
}

func collapseRange(mapped addressRange) (firstErr error) {
	for _, dense := range listDenseRanges(mapped) {
		_, _, errno := unix.Syscall(unix.SYS_MADVISE, dense.start, dense.end-dense.start, unix.MADV_COLLAPSE)
		if errno == unix.EINVAL && !isCollapseKnown() {
			return errors.ErrUnsupported
		}
		if errno != 0 {
			firstErr = cmp.Or(firstErr, error(errno))
		}
	}
	return firstErr
}

// isCollapseKnown relies on Linux checking the advice before it accepts an empty range.
func isCollapseKnown() bool { return unix.Madvise(nil, unix.MADV_COLLAPSE) == nil }

// listDenseRanges returns the runs of huge page frames in mapped that have minResidentShare of their pages.
func listDenseRanges(mapped addressRange) (dense []addressRange) {
	residency := make([]byte, hugePageSize/os.Getpagesize())
	for start := (mapped.start + hugePageSize - 1) &^ (hugePageSize - 1); start+hugePageSize <= mapped.end; start += hugePageSize {
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, start, hugePageSize, uintptr(unsafe.Pointer(&residency[0])))
		if errno != 0 || float64(bytes.Count(residency, []byte{1})) < minResidentShare*float64(len(residency)) {
			continue
		}
		if len(dense) == 0 || dense[len(dense)-1].end != start {
			dense = append(dense, addressRange{start: start})
		}
		dense[len(dense)-1].end = start + hugePageSize
	}
	return dense
}
