package monitor

import (
	"fmt"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/detector/blindness"
)

const (
	// groupingDelay is how long a change waits for the other cameras of its site. The capture nodes notice
	// one outage within a second of each other.
	groupingDelay = 4 * pollInterval
	// moveDelay is how long a camera stays blind after it has left the node that reported it. Its next owner
	// needs up to twice blindness.Delay to report it.
	moveDelay = 3 * blindness.Delay
)

type blindCamera struct {
	cause      cluster.BlindCause
	site, node string
	reportedAt clock.Time
}

// hasSameCondition compares the site too, because only a site's own consumers get its events.
func (c blindCamera) hasSameCondition(other blindCamera) bool {
	return c.cause == other.cause && c.site == other.site
}

// blindTracker turns the capture nodes' lists of blind cameras into health events.
type blindTracker struct {
	cameras map[string]blindCamera
	pending []api.Health // in the order of their first change
}

// update returns the events that are due.
func (t *blindTracker) update(nodes []controlclient.NodeStatus, getCamera func(string) (cluster.Camera, bool),
	now clock.Time) (due []api.Health) {
	current, startTimes := map[string]blindCamera{}, map[string]clock.Time{}
	for _, node := range nodes {
		if report := node.Report; node.Alive && report.Analysis != nil && report.Capture != nil {
			startTimes[node.Node.Name] = report.Capture.StartedAt
			for id, cause := range report.Analysis.BlindCameras {
				if camera, _ := getCamera(id); camera.Owner == node.Node.Name {
					current[id] = blindCamera{cause, camera.Spec.Site, camera.Owner, now}
				}
			}
		}
	}
	for id, previous := range t.cameras {
		camera, exists := getCamera(id)
		startTime, isReporting := startTimes[previous.node]
		hasMoved := !isReporting || startTime > previous.reportedAt || camera.Owner != previous.node
		if _, isBlind := current[id]; !isBlind && hasMoved && exists && camera.RemovedAt == 0 &&
			now.Sub(previous.reportedAt) < moveDelay {
			current[id] = previous
		} else if !current[id].hasSameCondition(previous) {
			t.addChange(id, previous, true, now.Std())
		}
	}
	for id, blind := range current {
		if !t.cameras[id].hasSameCondition(blind) {
			t.addChange(id, blind, false, now.Std())
		}
	}
	t.cameras = current
	for len(t.pending) > 0 && now.Std().Sub(t.pending[0].Time).Abs() >= groupingDelay {
		if len(t.pending[0].Cameras) > 0 {
			due = append(due, describeGroup(t.pending[0], "blind: "+cluster.BlindCause(t.pending[0].Cause).GetMessage()))
		}
		t.pending = t.pending[1:]
	}
	return due
}

// addChange adds the camera to its site's pending event, or cancels its opposite change that is still pending.
func (t *blindTracker) addChange(id string, camera blindCamera, hasEnded bool, now time.Time) {
	findGroup := func(healthy bool) int {
		return slices.IndexFunc(t.pending, func(group api.Health) bool {
			return group.Site == camera.site && group.Cause == string(camera.cause) && group.Healthy == healthy
		})
	}
	if index := findGroup(!hasEnded); index >= 0 && slices.Contains(t.pending[index].Cameras, id) {
		t.pending[index].Cameras = slices.DeleteFunc(t.pending[index].Cameras, func(other string) bool { return other == id })
	} else if index := findGroup(hasEnded); index >= 0 {
		t.pending[index].Cameras = append(t.pending[index].Cameras, id)
	} else {
		t.pending = append(t.pending, api.Health{
			Time: now, Kind: api.HealthCameraBlind, Healthy: hasEnded, Cause: string(camera.cause), Site: camera.site,
			Cameras: []string{id},
		})
	}
}

func describeGroup(group api.Health, condition string) api.Health {
	slices.Sort(group.Cameras)
	subject := fmt.Sprintf("%d cameras of site %q are", len(group.Cameras), group.Site)
	if len(group.Cameras) == 1 {
		group.Camera, subject = group.Cameras[0], fmt.Sprintf("camera %s is", group.Cameras[0])
	}
	group.Message = subject + " " + condition
	if group.Healthy {
		group.Message = "ended: " + group.Message
	}
	return group
}
