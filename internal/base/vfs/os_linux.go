package vfs

import (
	"io"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// maxVectorLength is IOV_MAX.
const maxVectorLength = 1024

// getBootID is equal for all containers of a host, and differs between clones of a virtual machine.
var getBootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it, equal device numbers count as one device.
	return strings.TrimSpace(string(id))
})

func isInMemory(fileSystem *unix.Statfs_t) bool { return fileSystem.Type == unix.TMPFS_MAGIC }

func enableDirectIO(descriptor int) error {
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT)
	return err
}

func (f *osFile) WriteBuffers(offset int64, buffers ...[]byte) error {
	return f.callSystem("pwritev", func(descriptor int) error {
		for buffers = skipBytes(buffers, 0); len(buffers) > 0; {
			count, err := unix.Pwritev(descriptor, buffers[:min(len(buffers), maxVectorLength)], offset)
			if err != nil {
				return err
			}
			if count == 0 {
				return io.ErrShortWrite
			}
			buffers, offset = skipBytes(buffers, count), offset+int64(count)
		}
		return nil
	})
}

// skipBytes returns buffers without its first count bytes. It does not modify its argument.
func skipBytes(buffers [][]byte, count int) [][]byte {
	for len(buffers) > 0 && count >= len(buffers[0]) {
		count, buffers = count-len(buffers[0]), buffers[1:]
	}
	if count > 0 {
		return append([][]byte{buffers[0][count:]}, buffers[1:]...)
	}
	return buffers
}

func (f *osFile) syncData() error { return f.callSystem("fdatasync", unix.Fdatasync) }

func (f *osFile) allocateRange(offset, length int64) error {
	return f.callSystem("fallocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, offset, length) })
}

func (f *osFile) ReserveSpace(size int64) {
	_ = f.callSystem("fallocate", func(descriptor int) error { return unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, 0, size) })
}

// evictPages drops clean cached pages. A zero length means up to the end of the file.
func (f *osFile) evictPages(offset, length int64) {
	// The call is advice, so its failure affects no result.
	_ = f.callSystem("fadvise", func(descriptor int) error {
		return unix.Fadvise(descriptor, offset, length, unix.FADV_DONTNEED)
	})
}
