package checker

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

const (
	alertListPeriod = 5 * time.Second
	// maxAlertStorageDelay is the age by which an alert must be listed, unless retention is shorter.
	maxAlertStorageDelay = time.Minute
)

// alertQuery lists the alerts of an interval, not before dueAt.
type alertQuery struct {
	Interval
	dueAt time.Duration
}

// planAlertQueries lists each alertListPeriod at its end, one period later, and when its alerts must have been stored.
// Short intervals keep the replies of a large run within requestTimeout.
func (o *Observer) planAlertQueries() (queries []alertQuery) {
	end, lastAge := o.config.Duration+minSettleTime, min(o.config.Retention, maxAlertStorageDelay)
	for start := -LeadTime; start < end; start += alertListPeriod {
		for _, age := range []time.Duration{alertListPeriod, 2 * alertListPeriod, lastAge} {
			queries = append(queries, alertQuery{Interval{start, start + alertListPeriod}, min(start+age, end)})
		}
	}
	// The last query finds alerts with a capture time in the future.
	queries = append(slices.Compact(queries), alertQuery{Interval{end, end + 366*24*time.Hour}, end})
	slices.SortStableFunc(queries, func(a, b alertQuery) int { return cmp.Compare(a.dueAt, b.dueAt) })
	return queries
}

// listStoredAlerts repeats a failed query until its alerts have expired, so that no alert counts as unstored because no
// reply covered its time. The other queries do not wait for it.
func (o *Observer) listStoredAlerts(ctx context.Context) {
	queries := o.planAlertQueries()
	for len(queries) > 0 && o.sleepUntil(ctx, queries[0].dueAt) && o.getElapsed() < o.config.Duration+MaxSettleTime {
		query, clusterStart := queries[0], o.config.ClusterStart
		queries = queries[1:]
		alerts, err := FetchReply(ctx, o.config.Gateways, func(ctx context.Context, client *apiclient.Client) ([]api.Alert,
			error) {
			return client.ListAlerts(ctx, "", clusterStart.Add(query.Start), clusterStart.Add(query.End))
		})
		for _, alert := range alerts {
			o.addAlert(alert, true)
		}
		if err == nil {
			continue
		}
		o.countRetry("list alerts", err)
		query.dueAt = o.getElapsed() + retryDelay
		index := sort.Search(len(queries), func(index int) bool { return queries[index].dueAt > query.dueAt })
		isCovered := slices.ContainsFunc(queries[:index], func(other alertQuery) bool { return other.Interval == query.Interval })
		if !isCovered && query.dueAt < query.End+o.config.Retention {
			queries = slices.Insert(queries, index, query)
		}
	}
}
