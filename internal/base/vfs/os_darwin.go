package vfs

import "golang.org/x/sys/unix"

func getBootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid") // Without it, equal device numbers count as one device.
	return id
}

func isInMemory(*unix.Statfs_t) bool { return false }

func enableDirectIO(descriptor int) error {
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_NOCACHE, 1)
	return err
}

func (f *osFile) WriteBuffers(offset int64, buffers ...[]byte) error {
	for _, buffer := range buffers {
		if _, err := f.WriteAt(buffer, offset); err != nil {
			return err
		}
		offset += int64(len(buffer))
	}
	return nil
}

// syncData uses os.File.Sync, which issues F_FULLFSYNC: fsync alone does not flush the drive's cache.
func (f *osFile) syncData() error { return f.File.Sync() }

func (f *osFile) allocateRange(offset, length int64) error {
	err := f.callSystem("fcntl", func(descriptor int) error {
		request := unix.Fstore_t{Flags: unix.F_ALLOCATEALL, Posmode: unix.F_PEOFPOSMODE, Length: length}
		return unix.FcntlFstore(uintptr(descriptor), unix.F_PREALLOCATE, &request)
	})
	if err != nil {
		return err
	}
	return f.Truncate(offset + length)
}

func (f *osFile) ReserveSpace(int64) {}

// evictPages does nothing, because macOS has no posix_fadvise.
func (f *osFile) evictPages(_, _ int64) {}
