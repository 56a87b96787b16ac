package monitor

import (
	"context"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	fetchTimeout = 3 * time.Second
	// reuseAge is how long a node's report on all its cameras answers further requests.
	reuseAge = 250 * time.Millisecond
	// maxSummaryRate bounds a gateway's calls per second for summaries, which are therefore reused longer above 100 nodes.
	maxSummaryRate = 400
	// fallbackAge is how long a report stands in for a later one that is overdue or has failed.
	fallbackAge = 2 * time.Second
	// Requests wait responsiveWait for a node, counted from the start of the shared fetch. They wait
	// only suspectWait for a node that is down or whose previous fetch failed or was overdue.
	responsiveWait = 700 * time.Millisecond
	suspectWait    = 50 * time.Millisecond
)

// nodeReport maps camera IDs to their state at one capture node.
type nodeReport map[string]*cluster.CameraStatus

type reportKey struct {
	node          string
	camera        string // empty selects all the node's cameras
	includeStages bool
	// isSummary lets the report be a captureapi.CameraSummary.
	isSummary bool
}

// reportFetch is one call to a capture node, shared by concurrent requests.
type reportFetch struct {
	startedAt time.Time
	// overdue is closed when requests stop waiting, and done when report is set.
	overdue, done chan struct{}
	report        nodeReport // nil after a failure
	fallback      nodeReport
}

// reportCache coalesces calls to capture nodes, so that their load does not grow with the number of
// consoles, and bounds the time that requests wait for a paused node.
type reportCache struct {
	control Control
	client  *rpc.Client

	mutex        sync.Mutex
	fetches      map[reportKey]*reportFetch
	suspectNodes map[string]bool
}

func newReportCache(control Control, client *rpc.Client) *reportCache {
	return &reportCache{
		control: control, client: client, fetches: map[reportKey]*reportFetch{}, suspectNodes: map[string]bool{},
	}
}

// startFetch returns the previous fetch of key while it runs, or is younger than maxAge.
func (c *reportCache) startFetch(key reportKey, maxAge time.Duration) *reportFetch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.fetches[key]
	if previous != nil && (!concurrency.IsClosed(previous.done) || time.Since(previous.startedAt) < maxAge) {
		return previous
	}
	fetch := &reportFetch{startedAt: time.Now(), overdue: make(chan struct{}), done: make(chan struct{})}
	if previous != nil && time.Since(previous.startedAt) < fallbackAge+maxAge-reuseAge {
		fetch.fallback = previous.report
	}
	c.fetches[key] = fetch
	node, _ := c.control.GetNode(key.node)
	wait := responsiveWait
	if node.DownSince != 0 || c.suspectNodes[key.node] {
		wait = suspectWait
	}
	go c.runFetch(key, fetch, node.Address, wait)
	return fetch
}

func (c *reportCache) runFetch(key reportKey, fetch *reportFetch, address string, wait time.Duration) {
	overdueTimer := time.AfterFunc(wait, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.suspectNodes[key.node] = fetch.report == nil
		close(fetch.overdue)
	})
	defer overdueTimer.Stop()
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	report, err := c.fetchReport(ctx, key, address)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.suspectNodes[key.node] = err != nil
	if err == nil {
		fetch.report = report
	}
	if key.camera != "" {
		delete(c.fetches, key)
	}
	close(fetch.done)
}

func (c *reportCache) fetchReport(ctx context.Context, key reportKey, address string) (nodeReport, error) {
	// markOutdatedLane needs the whole status from a node that is down.
	node, _ := c.control.GetNode(key.node)
	if key.isSummary && node.DownSince == 0 && c.control.GetSettings().HasClusterVersion(cluster.FormatVersion3) {
		summary, err := captureapi.SummarizeCameras.Call(ctx, c.client, address, rpc.Empty{})
		return summary.GetStatuses(), err
	}
	request := captureapi.StatusRequest{IncludeStages: key.includeStages}
	if key.camera != "" {
		request.Cameras = []string{key.camera}
	}
	statuses, err := captureapi.GetCameraStatus.Call(ctx, c.client, address, request)
	report := make(nodeReport, len(statuses))
	for index := range statuses {
		report[statuses[index].Camera] = &statuses[index]
	}
	return report, err
}

// waitForReport returns nil when nothing recent is known about the node's cameras.
func (f *reportFetch) waitForReport(ctx context.Context) nodeReport {
	select {
	case <-f.done:
	case <-f.overdue:
	case <-ctx.Done():
	}
	if concurrency.IsClosed(f.done) && f.report != nil {
		return f.report
	}
	return f.fallback
}
