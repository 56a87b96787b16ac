// Package clocktest runs tests on a virtual clock.
package clocktest

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// processorCountMutex keeps parallel tests from restoring each other's GOMAXPROCS.
var processorCountMutex sync.Mutex

// Run is synctest.Test with GOMAXPROCS set to 1. In Go 1.26, the timers of a bubble share one race
// detector context, and the process can crash when two threads fire expired timers at once
// (https://github.com/golang/go/issues/78156).
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	processorCountMutex.Lock()
	defer processorCountMutex.Unlock()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test) //nolint:forbidigo // the one permitted call
}
