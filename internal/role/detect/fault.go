package detect

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/detector"
)

const (
	maxSlowdown      = 1000
	hangPollInterval = 10 * time.Millisecond
	crashExitCode    = 137
)

func (s *Server) setFault(fault detector.Fault) error {
	if fault.Slowdown < 0 || fault.Slowdown > maxSlowdown {
		return fmt.Errorf("slowdown is %g; use 1 to %d, or 0 to clear it", fault.Slowdown, maxSlowdown)
	}
	s.fault.Store(&fault)
	return nil
}

// applyFault runs between the work of a batch, which took elapsed, and its results.
func (s *Server) applyFault(ctx context.Context, elapsed time.Duration) {
	fault := s.fault.Load()
	if fault.Slowdown > 1 {
		concurrency.Sleep(ctx, time.Duration(float64(elapsed)*(fault.Slowdown-1)))
	}
	for ; fault.Hang && !fault.Crash && ctx.Err() == nil; fault = s.fault.Load() {
		time.Sleep(hangPollInterval)
	}
	if fault.Crash {
		s.env.Logger.Error("exiting during a batch because of an injected fault")
		os.Exit(crashExitCode)
	}
}
