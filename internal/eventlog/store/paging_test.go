package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

func TestPageOmitsAnotherVersionOfThePreviousPagesLastEvent(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 2)
	source := c.StartPublisher("capture-0")
	require.NoError(t, source.Store(t.Context(), eventlogtest.MakeAlert("first", 2)))
	require.NoError(t, source.Store(t.Context(), eventlogtest.MakeAlert("second", 3)))
	c.WaitUntilListed("first", "second")
	options := allAlerts
	options.After = new(eventlog.GetKey(new(eventlogtest.MakeAlert("first", 1))))
	require.Equal(t, []string{"second"}, c.ListIDs(t, options))
}

func TestPageOmitsAnotherVersionOfAnyEventOfThePreviousPage(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 2)
	source := c.StartPublisher("capture-0")
	require.NoError(t, source.Store(t.Context(), eventlogtest.MakeAlert("oldest", 1)))
	require.NoError(t, source.Store(t.Context(), eventlogtest.MakeAlert("between", 3)))
	require.NoError(t, source.Store(t.Context(), eventlogtest.MakeAlert("repeated", 4)))
	c.WaitUntilListed("oldest", "between", "repeated")
	options := allAlerts
	options.Descending, options.Limit = true, 2
	page, err := c.Client.List(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, c.StartPublisher("capture-1").Store(t.Context(), eventlogtest.MakeAlert("repeated", 2)))
	c.WaitUntilListed("oldest", "repeated", "between")
	options.After = page.Next
	ids := c.ListIDs(t, options)
	require.Equal(t, []string{"oldest"}, ids)
}
