package parallelism

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleProcessUsesOneProcessorAndABurstUsesAll(t *testing.T) {
	const limit = 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	governor := NewGovernor()
	governor.AddProcessors(1)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { governor.Run(ctx) })
	for runtime.GOMAXPROCS(0) != 1 {
		time.Sleep(time.Millisecond)
	}

	// The pinned window shows that the burst itself is detected, and not only its CPU time.
	governor.mutex.Lock()
	governor.windowStart = time.Now().Add(time.Hour)
	governor.mutex.Unlock()
	var burst sync.WaitGroup
	deadline := time.Now().Add(time.Minute)
	for range 8 {
		burst.Go(func() {
			for isSerial := true; isSerial && time.Now().Before(deadline); {
				isSerial = runtime.GOMAXPROCS(0) == 1
			}
		})
	}
	burst.Wait()
	require.Equal(t, limit, runtime.GOMAXPROCS(0))
}
