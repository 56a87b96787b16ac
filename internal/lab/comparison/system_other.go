//go:build !linux

package comparison

import (
	"errors"
)

var errUnsupported = errors.New("the comparison needs Linux's CPU affinity and /proc")

func listAllowedCPUs() ([]int, error) { return nil, errUnsupported }
func pinOwnThreads([]int) error       { return errUnsupported }
func readMemory(int) (usage, error)   { return usage{}, errUnsupported }
