package escalation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
)

func TestOnlyAnAlertThatIsOpenBeyondTheLimitEscalates(t *testing.T) {
	raisedAt := time.Unix(1_800_000_000, 0)
	reopening := func(after time.Duration) []api.AlertUpdate {
		return []api.AlertUpdate{{State: api.AlertResolved}, {State: api.AlertOpen, ReopenCount: 1, Time: raisedAt.Add(after)}}
	}
	for name, test := range map[string]struct {
		alert        api.Alert
		limitSeconds int
		isDue        bool
	}{
		"at the limit":          {api.Alert{State: api.AlertOpen}, 60, true},
		"before the limit":      {api.Alert{State: api.AlertOpen}, 61, false},
		"without a limit":       {api.Alert{State: api.AlertOpen}, 0, false},
		"acknowledged":          {api.Alert{State: api.AlertAcknowledged}, 10, false},
		"escalated":             {api.Alert{State: api.AlertOpen, EscalatedAt: &raisedAt}, 10, false},
		"first of its entry":    {api.Alert{State: api.AlertOpen, ID: "a", SameAs: []string{"b"}}, 10, true},
		"second of its entry":   {api.Alert{State: api.AlertOpen, ID: "b", SameAs: []string{"a"}}, 10, false},
		"reopened recently":     {api.Alert{State: api.AlertOpen, ReopenCount: 1, Updates: reopening(55 * time.Second)}, 10, false},
		"reopened for too long": {api.Alert{State: api.AlertOpen, ReopenCount: 1, Updates: reopening(50 * time.Second)}, 10, true},
	} {
		test.alert.RaisedAt = raisedAt
		_, isDue := buildEscalation(&test.alert, test.limitSeconds, clock.FromStd(raisedAt.Add(time.Minute)))
		require.Equal(t, test.isDue, isDue, name)
	}
}

func TestSummaryOmitsUnhandledAlertsFromTheDurations(t *testing.T) {
	responses := []api.ResponseTime{{Site: "east", Camera: "a", State: api.AlertOpen, Escalated: true}}
	for index := range 20 {
		responses = append(responses, api.ResponseTime{
			Site: "east", Camera: []string{"a", "b"}[min(index, 1)], FirstActionUser: "mei", FirstActionSeconds: new(float64(20 - index)),
			FalseAlarm: index < 3,
		})
	}
	summary := SummarizeResponses(responses)
	require.Equal(t, []api.ResponseGroup{{
		Name: "east", AlertCount: 21, UnhandledCount: 1, EscalatedCount: 1, FalseAlarmCount: 3,
		MedianSeconds: new(10.0), P95Seconds: new(19.0), MaxSeconds: new(20.0),
	}}, summary.Sites)
	require.Len(t, summary.Users, 1)
	require.Equal(t, []string{"b", "a"}, []string{summary.Cameras[0].Name, summary.Cameras[1].Name})
}
