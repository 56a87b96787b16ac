//go:build !linux

package hugepages

import "errors"

func collapseHeap() error { return errors.ErrUnsupported }
