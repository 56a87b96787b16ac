package capture

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestImportWaitsOnlyForImportsOfTheSameCamera(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var imports importer
		var finishedCount atomic.Int32
		unlock := imports.lockCamera("first")
		for _, id := range []string{"first", "first", "second"} {
			go func() {
				defer imports.lockCamera(id)()
				finishedCount.Add(1)
			}()
		}
		synctest.Wait()
		require.EqualValues(t, 1, finishedCount.Load())
		unlock()
		synctest.Wait()
		require.EqualValues(t, 3, finishedCount.Load())
	})
}
