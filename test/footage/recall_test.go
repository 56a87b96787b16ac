package footage

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/faircam/faircam/internal/media"
)

const recallDuration = 80 * time.Second

func readRecallClips(t *testing.T, clips *library, cameras []recallCamera) map[string][]media.Frame {
	var names []string
	for _, camera := range cameras {
		names = append(names, camera.clip)
	}
	return clips.readScenes(t, names...)
}

// printRecall prints each camera with a miss or a false alert, and the totals.
func printRecall(name string, cameras []recallCamera, frames map[string][]media.Frame, alerts map[string][]position) {
	totals := map[string]recall{}
	for _, camera := range cameras {
		duration := min(getDuration(frames[camera.clip]), recallDuration.Seconds()-1)
		result, total := scoreAlerts(camera.tracks, camera.zone, duration, alerts[camera.id]), totals[camera.group]
		if len(result.missedTimes)+len(result.falseTimes) > 0 {
			fmt.Printf("%s %-20s missed at %.1f, false at %.1f\n", name, camera.id, result.missedTimes, result.falseTimes)
		}
		total.add(result)
		totals[camera.group] = total
	}
	for _, group := range slices.Sorted(maps.Keys(totals)) {
		fmt.Printf("%s, %s: %v\n", name, group, totals[group])
	}
}

// TestRecall counts the entries into an empty zone that raise no alert, and the alerts that show nobody.
func TestRecall(t *testing.T) {
	clips := newLibrary(t)
	cameras := listRecallCameras(t)
	frames := readRecallClips(t, clips, cameras)
	for _, detector := range detectors {
		t.Run(detector, func(t *testing.T) {
			r, urls := startRig(t, clips, buildNodes(3), true), map[string]string{}
			for name := range frames {
				urls[name] = r.server.addStream(name, frames[name], 0)
			}
			for _, camera := range cameras {
				r.putCamera(camera.id, detector, urls[camera.clip], scene{labels: labels{zone: camera.zone}, maxObjectArea: trainArea})
			}
			observations, alerts := r.observeFeed(recallDuration, r.startClips()), map[string][]position{}
			for _, camera := range cameras {
				seen := cmp.Or(observations[camera.id], &observation{})
				for index, time := range seen.captureTimes {
					alerts[camera.id] = append(alerts[camera.id], position{time, seen.boxes[index]})
				}
			}
			printRecall(detector, cameras, frames, alerts)
		})
	}
}
