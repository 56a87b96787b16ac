//go:build !linux

package comparison

import (
	"errors"
	"time"
)

var errUnsupported = errors.New("the comparison needs Linux's CPU affinity and /proc")

func listAllowedCPUs() ([]int, error)        { return nil, errUnsupported }
func pinOwnThreads([]int) error              { return errUnsupported }
func readCPUTime(int) (time.Duration, error) { return 0, errUnsupported }
func readMemory(int) (usage, error)          { return usage{}, errUnsupported }
func evictFile(string)                       {}
