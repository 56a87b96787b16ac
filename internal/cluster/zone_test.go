package cluster

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"
)

func TestScheduleFollowsLocalTime(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	settings := ZoneSettings{Schedule: []ArmedPeriod{
		{Days: []time.Weekday{time.Saturday}, StartMinute: 5 * 60, EndMinute: 4 * 60},
		{StartMinute: 12 * 60, EndMinute: 12*60 + 1},
	}}
	// Clocks in Berlin go from 02:00 to 03:00 on Sunday, 28 March 2027.
	for instant, expected := range map[string]bool{
		"2027-03-27T03:59:59Z": false, "2027-03-27T04:00:00Z": true, "2027-03-28T01:59:59Z": true,
		"2027-03-28T02:00:00Z": false, "2027-03-29T01:00:00Z": false, "2027-03-29T10:00:30Z": true,
	} {
		parsed, err := time.Parse(time.RFC3339, instant)
		require.NoError(t, err)
		require.Equal(t, expected, settings.IsScheduled(parsed, berlin), instant)
		require.True(t, settings.IsScheduled(parsed, nil), "an unknown time zone arms the zone")
	}
}
