package escalation

import (
	"maps"
	"math"
	"slices"

	"github.com/faircam/faircam/internal/api"
)

const maxCameraCount = 100

// ComputeResponseTime ignores the updates of automaticUser, which is no operator.
func ComputeResponseTime(alert *api.Alert, automaticUser string) api.ResponseTime {
	response := api.ResponseTime{
		ID: alert.ID, Camera: alert.Camera, Site: alert.Site, RaisedAt: alert.RaisedAt, State: alert.State,
		Escalated: alert.EscalatedAt != nil, FalseAlarm: alert.FalseAlarm,
	}
	for _, update := range alert.Updates { // oldest first
		if update.State != api.AlertOpen && update.User != automaticUser {
			response.FirstActionUser, response.FirstActionSeconds = update.User, new(max(update.Time.Sub(alert.RaisedAt).Seconds(), 0))
			break
		}
	}
	return response
}

// SummarizeResponses groups responses by site, user and camera.
func SummarizeResponses(responses []api.ResponseTime) api.ResponseSummary {
	users := groupResponses(responses, func(response *api.ResponseTime) string { return response.FirstActionUser })
	cameras := groupResponses(responses, func(response *api.ResponseTime) string { return response.Camera })
	cameras = slices.DeleteFunc(cameras, func(group api.ResponseGroup) bool { return group.FalseAlarmCount == 0 })
	slices.SortStableFunc(cameras, func(a, b api.ResponseGroup) int { return b.FalseAlarmCount - a.FalseAlarmCount })
	return api.ResponseSummary{
		Sites:   groupResponses(responses, func(response *api.ResponseTime) string { return response.Site }),
		Users:   slices.DeleteFunc(users, func(group api.ResponseGroup) bool { return group.Name == "" }),
		Cameras: cameras[:min(len(cameras), maxCameraCount)],
	}
}

// groupResponses returns the groups ordered by name.
func groupResponses(responses []api.ResponseTime, getName func(*api.ResponseTime) string) []api.ResponseGroup {
	members := map[string][]*api.ResponseTime{}
	for index := range responses {
		name := getName(&responses[index])
		members[name] = append(members[name], &responses[index])
	}
	groups := make([]api.ResponseGroup, 0, len(members))
	for _, name := range slices.Sorted(maps.Keys(members)) {
		group := api.ResponseGroup{Name: name, AlertCount: len(members[name])}
		var durations []float64
		for _, response := range members[name] {
			if response.FirstActionSeconds != nil {
				durations = append(durations, *response.FirstActionSeconds)
			} else if response.State == api.AlertOpen {
				group.UnhandledCount++
			}
			if response.Escalated {
				group.EscalatedCount++
			}
			if response.FalseAlarm {
				group.FalseAlarmCount++
			}
		}
		if slices.Sort(durations); len(durations) > 0 {
			getQuantile := func(fraction float64) *float64 { return &durations[int(math.Ceil(fraction*float64(len(durations))))-1] }
			group.MedianSeconds, group.P95Seconds, group.MaxSeconds = getQuantile(0.5), getQuantile(0.95), getQuantile(1)
		}
		groups = append(groups, group)
	}
	return groups
}
