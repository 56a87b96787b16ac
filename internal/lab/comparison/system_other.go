//go:build !linux

package comparison

import (
	"context"
	"errors"
	"time"
)

var errUnsupported = errors.New("the comparison needs Linux's CPU affinity and /proc")

func listAllowedCPUs() ([]int, error)         { return nil, errUnsupported }
func pinOwnThreads([]int) error               { return errUnsupported }
func readMemory(int) (usage, error)           { return usage{}, errUnsupported }
func countContextSwitches(int) (int64, error) { return 0, errUnsupported }

func measureSystemCallRate(context.Context, []int, time.Duration) (float64, error) {
	return 0, errUnsupported
}

func readSoftInterruptSeconds([]int) (float64, error) { return 0, errUnsupported }
