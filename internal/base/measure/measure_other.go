//go:build !linux

package measure

import (
	"errors"
	"time"
)

// ReadCPUTime is supported only on Linux.
func ReadCPUTime(int) (time.Duration, error) { return 0, errors.ErrUnsupported }

// EvictFile has an effect only on Linux.
func EvictFile(string) {}
