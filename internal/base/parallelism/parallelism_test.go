package parallelism

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestYieldersWaitForAChainOfWorkButNotForEachOther(t *testing.T) {
	const stepCount = 1000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer hasSpareProcessors.Store(hasSpareProcessors.Swap(true))
	var finishedCount atomic.Int32
	var group sync.WaitGroup
	steps := make(chan struct{})
	group.Go(func() {
		for range steps {
			finishedCount.Add(1)
		}
	})
	group.Go(func() {
		for range stepCount {
			steps <- struct{}{}
		}
		close(steps)
	})
	yieldUntilIdle(func() bool { return true })
	assert.EqualValues(t, stepCount, finishedCount.Load())
	for range 2 {
		group.Go(func() { yieldUntilIdle(func() bool { return true }) })
	}
	group.Wait()
}
