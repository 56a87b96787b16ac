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
	source.Publish(eventlogtest.MakeAlert("first", 2))
	source.Publish(eventlogtest.MakeAlert("second", 3))
	c.WaitUntilListed("first", "second")
	options := allAlerts
	options.After = new(eventlog.GetKey(new(eventlogtest.MakeAlert("first", 1))))
	require.Equal(t, []string{"second"}, c.ListIDs(t, options))
}
