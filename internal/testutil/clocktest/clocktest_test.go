package clocktest

import (
	"sync"
	"testing"
	"time"
)

func TestConcurrentExpiredTimersDoNotCrashTheRaceDetector(t *testing.T) {
	Run(t, func(*testing.T) {
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				for range 10_000 {
					<-time.After(0)
				}
			})
		}
		group.Wait()
	})
}
