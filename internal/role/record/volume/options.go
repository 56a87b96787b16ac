package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

const (
	// MaxDiskCount is the largest number of directories in a store.
	MaxDiskCount = 128
	// MinDiskQuota is the smallest quota of one disk, in bytes.
	MinDiskQuota = 1 << 20
	// DefaultCommitInterval is the default of Options.CommitInterval. See journal/commit-interval.md.
	DefaultCommitInterval = 50 * time.Millisecond
)

// Errors that callers can distinguish with errors.Is. Invalid bytes give segment.ErrCorrupt.
var (
	ErrNotFound    = errors.New("segment is not stored on this node")
	ErrQueueFull   = errors.New("disk queue is full")
	ErrDiskFull    = segment.ErrDiskFull
	ErrUnavailable = errors.New("disk is failed or hung")
	ErrClosed      = errors.New("store is closed")
)

// Options configure a Store. Only Directories is required.
type Options struct {
	// Directories has one directory per disk.
	Directories []string
	// QuotaBytes bounds the sum of the directories (see distributeQuota). With zero, each directory may use 90% of
	// the space available to it.
	QuotaBytes int64
	// CommitInterval is the shortest time between the starts of two batches that are not full.
	CommitInterval time.Duration
	// ScrubPeriod is the time in which the scrubber reads every stored byte. Zero disables it.
	ScrubPeriod time.Duration
	// DiskFailureTimeout is how long a disk may fail or hang before its segments stop counting as
	// copies in GetInventory. Zero means one minute.
	DiskFailureTimeout time.Duration
	// OpenDirectory runs before a directory is read. Its error makes that disk unusable, and its result is closed
	// with the store. The default creates the directory.
	OpenDirectory func(directory string) (io.Closer, error)
	Scheduler     fairqueue.Policy
	FS            vfs.FS
	Now           func() clock.Time
	Logger        *slog.Logger
}

func (o *Options) applyDefaults() {
	o.CommitInterval = cmp.Or(o.CommitInterval, DefaultCommitInterval)
	o.DiskFailureTimeout = cmp.Or(o.DiskFailureTimeout, time.Minute)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.FS == nil {
		o.FS = vfs.OS{}
	}
	if fileSystem := o.FS; o.OpenDirectory == nil {
		o.OpenDirectory = func(directory string) (io.Closer, error) {
			return io.NopCloser(nil), fileSystem.MakeDirectory(directory)
		}
	}
	if o.Now == nil {
		o.Now = clock.New().Now
	}
}

func (o *Options) validate() error {
	diskCount := int64(len(o.Directories))
	if diskCount == 0 || diskCount > MaxDiskCount {
		return fmt.Errorf("%d disk directories are given: give 1 to %d", diskCount, MaxDiskCount)
	}
	if o.QuotaBytes != 0 && o.QuotaBytes < MinDiskQuota*diskCount {
		return fmt.Errorf("disk quota of %d bytes is too small: give at least %d", o.QuotaBytes, MinDiskQuota*diskCount)
	}
	seen := map[string]bool{}
	for _, directory := range o.Directories {
		if seen[filepath.Clean(directory)] {
			return fmt.Errorf("disk directory %q is given twice: give one directory per disk", directory)
		}
		seen[filepath.Clean(directory)] = true
	}
	return nil
}
