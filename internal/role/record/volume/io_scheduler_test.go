package volume

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// Each decode for a reader cancels one of its reads, and the pool never reuses a range that has leaked.
func TestCanceledReadReleasesItsBuffer(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		buffer := bufferpool.Get(1 << 20)
		_, err := runScheduled(ctx, newIOScheduler(fairqueue.DRR, func() bool { return false }), classPlayback, "a", 0, func() (*bufferpool.Buffer, error) {
			time.Sleep(2 * time.Second)
			return buffer, nil
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(2 * time.Second)
		synctest.Wait()
		require.Nil(t, buffer.Bytes)
	})
}
