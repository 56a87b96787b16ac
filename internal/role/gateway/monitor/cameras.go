package monitor

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// Camera is a camera with its live state. Both parts are shared and read-only.
type Camera struct {
	*cluster.Camera
	Status *cluster.CameraStatus
	// IsReported is false when no capture node answered for the camera, and Status is derived.
	IsReported bool
}

// NewUnreportedCamera derives a camera's state from the control state alone.
func NewUnreportedCamera(camera *cluster.Camera) Camera {
	status := &cluster.CameraStatus{Camera: camera.ID, State: cluster.CameraOffline, Cause: cluster.CauseCaptureFailover}
	switch {
	case camera.RemovedAt != 0:
		status.State, status.Cause, status.Since = cluster.CameraRemoved, cluster.CauseCameraRemoved, camera.RemovedAt
	case camera.Owner == "":
		status.Message = "no capture node is available for the camera: start or undrain one"
	case camera.LastEpoch == 0:
		status.State, status.Cause, status.Since = cluster.CameraConnecting, cluster.CauseStarting, camera.AdmittedAt
	default:
		status.Message = fmt.Sprintf(
			"capture node %s does not report the camera: check that node unless the camera moves within seconds", camera.Owner)
	}
	return Camera{Camera: camera, Status: status}
}

// GetAnalysisState returns one of the api.Analysis values.
func (c Camera) GetAnalysisState() string {
	switch {
	case c.Spec.SubURL == "" || c.RemovedAt != 0:
		return api.AnalysisDisabled
	case c.Status.Analysis.Healthy:
		return api.AnalysisHealthy
	default:
		return api.AnalysisUnhealthy
	}
}

// Cameras reads the cameras' live state from their capture nodes, on demand. It is safe for
// concurrent use.
type Cameras struct {
	control Control
	clock   *clock.Clock
	reports *reportCache
	// ownerCount is the number of capture nodes in the latest summary.
	ownerCount atomic.Int64

	mutex    sync.Mutex
	revision int64
	sorted   []*cluster.Camera

	coverageMutex    sync.Mutex
	coverage         api.Coverage
	coverageTime     time.Time
	coverageRevision int64
	specDigests      map[string]specDigest // by camera ID
}

// NewCameras returns a reader that asks capture nodes through client.
func NewCameras(control Control, clusterClock *clock.Clock, client *rpc.Client) *Cameras {
	return &Cameras{control: control, clock: clusterClock, reports: newReportCache(control, client), revision: -1}
}

// List returns every camera of the view, ordered by ID. The slice and the cameras are shared and read-only. Old epochs need
// cluster.Camera.Expand.
func (c *Cameras) List() []*cluster.Camera {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if revision := c.control.GetRevision(); revision != c.revision {
		c.revision, c.sorted = revision, c.control.ListSharedCameras()
	}
	return c.sorted
}

// GetStatus returns one camera's current state with its stage statistics.
func (c *Cameras) GetStatus(ctx context.Context, camera *cluster.Camera) Camera {
	return c.collectStatuses(ctx, []*cluster.Camera{camera}, reportKey{camera: camera.ID, includeStages: true}, reuseAge)[0]
}

// GetRecordingStatus is GetStatus without the stages, which are most of its cost.
func (c *Cameras) GetRecordingStatus(ctx context.Context, camera *cluster.Camera) Camera {
	return c.collectStatuses(ctx, []*cluster.Camera{camera}, reportKey{camera: camera.ID}, reuseAge)[0]
}

// FetchUnstoredIntervals returns the times of the video of a camera that the named capture node may still add to the log.
func (c *Cameras) FetchUnstoredIntervals(ctx context.Context, cameraID, nodeName string) ([]clock.Interval, error) {
	node, _ := c.control.GetNode(nodeName)
	statuses, err := captureapi.GetCameraStatus.Call(ctx, c.reports.client, node.Address,
		captureapi.StatusRequest{Cameras: []string{cameraID}, OnlyUnstored: true})
	if len(statuses) == 0 {
		return nil, err
	}
	return statuses[0].UnstoredIntervals, err
}

// GetStatuses returns the state of many cameras, with at most one call to each capture node.
func (c *Cameras) GetStatuses(ctx context.Context, cameras []*cluster.Camera, includeStages bool) []Camera {
	return c.collectStatuses(ctx, cameras, reportKey{includeStages: includeStages}, reuseAge)
}

func (c *Cameras) collectStatuses(ctx context.Context, cameras []*cluster.Camera, key reportKey, maxAge time.Duration) []Camera {
	fetches := map[string]*reportFetch{}
	for _, camera := range cameras {
		for _, key.node = range listReporters(camera) {
			if key.node != "" && fetches[key.node] == nil {
				fetches[key.node] = c.reports.startFetch(key, maxAge)
			}
		}
	}
	reports := make(map[string]nodeReport, len(fetches))
	for node, fetch := range fetches {
		reports[node] = fetch.waitForReport(ctx)
	}
	isDown := make(map[string]bool, len(fetches))
	for name := range fetches {
		node, _ := c.control.GetNode(name)
		isDown[name] = node.DownSince != 0
	}
	live, isConnected := make([]Camera, len(cameras)), c.control.IsConnected()
	for index, camera := range cameras {
		reporters := listReporters(camera)
		live[index] = selectStatus(camera, reports[reporters[0]][camera.ID], reports[reporters[1]][camera.ID])
		if !live[index].IsReported && (!isConnected || reports[camera.Owner] == nil && !isDown[camera.Owner]) {
			live[index].markUnknown(isConnected)
		} else if isDown[camera.Owner] {
			live[index].markOutdatedLane(c.clock.Now())
		}
	}
	return live
}

// markUnknown replaces the derived state offline, where neither the owner nor a leader has said that the camera is not recorded.
func (c *Camera) markUnknown(isConnected bool) {
	if c.Status.State != cluster.CameraOffline || c.Owner == "" {
		return
	}
	c.Status.State, c.Status.Cause = cluster.CameraUnknown, ""
	c.Status.Message = fmt.Sprintf("capture node %s does not answer this gateway: check that node unless the camera moves "+
		"within seconds, or use another gateway", c.Owner)
	if !isConnected {
		c.Status.Message = fmt.Sprintf("neither capture node %s nor a control leader tells this gateway about the camera: "+
			"check those nodes and the network, or use another gateway", c.Owner)
	}
}

// markOutdatedLane makes the lane of an owner that is cut off from control unhealthy, if it has missed an arming or new settings.
func (c *Camera) markOutdatedLane(now clock.Time) {
	lane := &c.Status.Analysis
	isOutdated := lane.DeclaredRevision != 0 && lane.DeclaredRevision < c.DeclaredRevision
	for zone, until := range lane.DisarmedUntil {
		isOutdated = isOutdated || until > now && c.DisarmedUntil[zone] <= now
	}
	if lane.Healthy && isOutdated {
		c.Status = new(*c.Status)
		c.Status.Analysis.Healthy, c.Status.Analysis.Message = false, fmt.Sprintf("capture node %s cannot reach control, and has "+
			"missed an arming or a change of the camera: reconnect it, or start another capture node", c.Owner)
	}
}

// listReporters returns the owner and, during a handover, the node that still writes. An absent one is "".
func listReporters(camera *cluster.Camera) [2]string {
	if camera.RemovedAt != 0 {
		return [2]string{}
	}
	if epoch, found := camera.GetLatestEpoch(); found && epoch.Seal == nil && epoch.Owner != camera.Owner {
		return [2]string{camera.Owner, epoch.Owner}
	}
	return [2]string{camera.Owner}
}

func selectStatus(camera *cluster.Camera, fromOwner, fromWriter *cluster.CameraStatus) Camera {
	switch {
	case fromWriter != nil && fromWriter.State == cluster.CameraRecording:
		merged := *fromWriter
		if fromOwner != nil && fromOwner.Analysis.Healthy {
			merged.Analysis = fromOwner.Analysis
		}
		return Camera{Camera: camera, Status: &merged, IsReported: true}
	case fromOwner != nil:
		return Camera{Camera: camera, Status: fromOwner, IsReported: true}
	default:
		return NewUnreportedCamera(camera)
	}
}
