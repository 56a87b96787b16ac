package monitor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestBlindCamerasAreGroupedBySiteAndSurviveAMove(t *testing.T) {
	var tracker blindTracker
	now, owners := clock.Time(time.Hour), map[string]string{"east-1": "a", "east-2": "b", "west-1": "a"}
	blind := map[string]cluster.BlindCause{}
	getCamera := func(id string) (cluster.Camera, bool) {
		return cluster.Camera{ID: id, Owner: owners[id], Spec: cluster.CameraSpec{Site: id[:4]}}, true
	}
	advance := func(duration time.Duration) (events []string) {
		for range duration / pollInterval {
			now = now.Add(pollInterval)
			var nodes []controlclient.NodeStatus
			for _, name := range []string{"a", "b"} {
				nodes = append(nodes, controlclient.NodeStatus{Node: cluster.Node{Name: name}, Alive: true,
					Report: cluster.NodeReport{
						Capture: &cluster.CaptureReport{}, Analysis: &cluster.AnalysisReport{BlindCameras: blind},
					}})
			}
			for _, event := range tracker.update(nodes, getCamera, now) {
				events = append(events, fmt.Sprint(event.Site, " ", event.Cause, " ", event.Cameras, " ", event.Camera, " ",
					event.Healthy))
			}
		}
		return events
	}
	blind["east-1"] = cluster.BlindNoSubstream
	require.Empty(t, advance(time.Second))
	blind["east-2"], blind["west-1"] = cluster.BlindNoSubstream, cluster.BlindCovered
	require.Equal(t, []string{"east no_substream [east-1 east-2]  false", "west covered [west-1] west-1 false"},
		advance(time.Minute))

	owners["west-1"] = "b"
	delete(blind, "west-1")
	require.Empty(t, advance(20*time.Second), "the new owner has not judged the camera yet")
	blind["west-1"] = cluster.BlindCovered
	require.Empty(t, advance(time.Minute))

	delete(blind, "east-2")
	require.Equal(t, []string{"east no_substream [east-2] east-2 true"}, advance(3*time.Second))
}

func TestBlindCameraThatChangesItsSiteEndsInOneAndBeginsInTheOther(t *testing.T) {
	var tracker blindTracker
	var events []string
	now := clock.Time(time.Hour)
	nodes := []controlclient.NodeStatus{{Node: cluster.Node{Name: "a"}, Alive: true, Report: cluster.NodeReport{
		Capture:  &cluster.CaptureReport{},
		Analysis: &cluster.AnalysisReport{BlindCameras: map[string]cluster.BlindCause{"c0": cluster.BlindCovered}},
	}}}
	for _, site := range []string{"east", "east", "west", "west"} {
		now = now.Add(groupingDelay)
		for _, event := range tracker.update(nodes, func(id string) (cluster.Camera, bool) {
			return cluster.Camera{ID: id, Owner: "a", Spec: cluster.CameraSpec{Site: site}}, true
		}, now) {
			events = append(events, fmt.Sprint(event.Site, " ", event.Healthy))
		}
	}
	require.Equal(t, []string{"east false", "east true", "west false"}, events)
}
