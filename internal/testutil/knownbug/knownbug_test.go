package knownbug

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestExpectFailureInvertsTheResult(t *testing.T) {
	for name, test := range map[string]struct {
		assertPromise     func(T)
		isFailureExpected bool
	}{
		"failed assert":  {func(t T) { assert.Equal(t, 1, 2) }, false},
		"failed require": {func(t T) { require.Equal(t, 1, 2); panic("FailNow returned") }, false},
		"passed":         {func(t T) { require.Equal(t, 1, 1) }, true},
		"no assertion":   {func(T) {}, true},
	} {
		outer := &failureRecorder{T: t}
		ExpectFailure(outer, name, test.assertPromise)
		assert.Equal(t, test.isFailureExpected, outer.hasFailed.Load(), name)
	}
}
