package output

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPruneProgressRemovesOnlyDeletedOutputs(t *testing.T) {
	byName := map[string]progress{"kept": {Cursor: "cursor"}, "deleted": {}}
	pruneProgress(byName, []definition{{Name: "kept"}, {Name: "new"}})
	require.Equal(t, map[string]progress{"kept": {Cursor: "cursor"}}, byName)
}
