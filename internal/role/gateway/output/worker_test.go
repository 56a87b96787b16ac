package output

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

func TestOnlyAnAlertThatMatchesASentOneIsOmitted(t *testing.T) {
	w := &worker{recentAlerts: map[string][]*cluster.Event{}}
	var sent []bool
	for index, node := range []string{"owner", "standby", "owner", "owner"} {
		onset := clock.Time(time.Hour).Add(time.Duration(index) * cluster.MaxOnsetDifference)
		sent = append(sent, w.addUnlessLinked(&cluster.Event{
			ID: onset.String(), Time: onset, Alert: &cluster.Alert{Node: node, Onset: onset},
		}))
	}
	require.Equal(t, []bool{true, false, true, true}, sent)
}
