// Package measure reads CPU time, and evicts the page cache for benchmarks.
package measure

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"time"
)

// GetOwnCPUTime returns the user and system time of this process.
func GetOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// EvictDirectory calls EvictFile for each file under directory, and returns their total size. It
// skips the files that are removed meanwhile.
func EvictDirectory(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			byteCount += info.Size()
			EvictFile(path)
		}
		return nil
	})
	return byteCount
}
