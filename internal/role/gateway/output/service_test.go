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

func TestCursorOfEarlierSpecIsIgnored(t *testing.T) {
	changed := definition{ID: "id", SpecVersion: 1, FirstCursor: "first"}
	current := progress{OutputID: "id", SpecVersion: new(int64(1)), Cursor: "current", UpdatedAt: 1}
	outdated := progress{OutputID: "id", SpecVersion: new(int64(0)), Cursor: "outdated", UpdatedAt: 2}
	unversioned := progress{OutputID: "id", Cursor: "unversioned", UpdatedAt: 3}
	require.Equal(t, "first", changed.selectProgress(outdated).Cursor)
	require.Equal(t, "current", changed.selectProgress(outdated, current).Cursor)
	require.Equal(t, "unversioned", changed.selectProgress(current, unversioned).Cursor)
}
