// Package monitor gathers the live state that a gateway shows: each camera's from its capture node,
// and the cluster's from the control leader. Nothing here blocks on a node that does not answer.
package monitor

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	pollInterval = 500 * time.Millisecond
	pollTimeout  = 2 * time.Second
	// maxNodeStatusRate bounds the entries per second that the leader sends for the polls of all gateways. Each poll has one
	// for every node (journal/cluster-size.md).
	maxNodeStatusRate = 4000
	// sharedStatusFactor raises that rate from cluster.FormatVersion3 on, since the gateways share one compressed status.
	sharedStatusFactor = 3
)

// Control is the part of *controlplane.Client that monitoring reads.
type Control interface {
	GetRevision() int64
	IsConnected() bool
	ListSharedCameras() []*cluster.Camera
	GetCamera(id string) (cluster.Camera, bool)
	GetNode(name string) (cluster.Node, bool)
	ListNodes(role cluster.Role) []cluster.Node
	GetSettings() cluster.Settings
	GetSiteLocation(site string) *time.Location
	GetStatus(ctx context.Context) (controlclient.Status, error)
	PollStatus(ctx context.Context) (controlclient.Status, error)
}

// Cluster polls the control leader, keeps a history and reports problems as they begin and end. It
// is safe for concurrent use.
type Cluster struct {
	control        Control
	clock          *clock.Clock
	onHealth       func(api.Health)
	warningSources []func() []controlclient.Warning
	cells          Cells // may be nil
	// refreshMutex orders refreshes, so that an older reply never replaces a newer one.
	refreshMutex sync.Mutex
	latestReport controlclient.Status // zero after a failed refresh

	mutex   sync.Mutex
	status  api.Status
	history history
	blind   blindTracker
}

// NewCluster returns a monitor that calls onHealth, which must not block, for each change.
func NewCluster(control Control, clusterClock *clock.Clock, onHealth func(api.Health)) *Cluster {
	return &Cluster{control: control, clock: clusterClock, onHealth: onHealth}
}

// AddWarningSource adds conditions that this gateway knows itself. Call it before the first refresh.
func (c *Cluster) AddWarningSource(listWarnings func() []controlclient.Warning) {
	c.warningSources = append(c.warningSources, listWarnings)
}

// Cells is what a hub knows about its cells.
type Cells interface {
	ListProblems() []api.Health
	AddLoad(*api.Status)
}

// SetCells adds the state of a hub's cells. Call it before the first refresh.
func (c *Cluster) SetCells(cells Cells) { c.cells = cells }

// Run refreshes the status periodically until ctx ends.
func (c *Cluster) Run(ctx context.Context) {
	for {
		interval := computePollInterval(c.control.ListNodes(""))
		if c.control.GetSettings().HasClusterVersion(cluster.FormatVersion3) {
			interval = max(pollInterval, interval/sharedStatusFactor)
		}
		for deadline := time.Now().Add(interval); time.Until(deadline) > pollInterval && concurrency.Sleep(ctx, pollInterval); {
			c.announceNodeFailures()
			interval = time.Until(deadline)
		}
		if !concurrency.Sleep(ctx, interval) {
			return
		}
		c.updateStatus(ctx, c.control.PollStatus)
	}
}

func computePollInterval(nodes []cluster.Node) time.Duration {
	entryCount := 0
	for index := range nodes {
		if nodes[index].Role == cluster.RoleGateway && nodes[index].DownSince == 0 {
			entryCount += len(nodes)
		}
	}
	return max(pollInterval, time.Duration(entryCount)*time.Second/maxNodeStatusRate)
}

// Refresh reads the leader's status now.
func (c *Cluster) Refresh(ctx context.Context) { c.updateStatus(ctx, c.control.GetStatus) }

func (c *Cluster) updateStatus(ctx context.Context, readStatus func(context.Context) (controlclient.Status, error)) {
	c.refreshMutex.Lock()
	defer c.refreshMutex.Unlock()
	pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	report, err := readStatus(pollContext)
	if ctx.Err() != nil || err == nil && report.IsShared && report.Time < c.latestReport.Time {
		return
	}
	if c.latestReport = report; err != nil {
		c.applyReport(buildReportFromView(c.control), err)
		return
	}
	c.markFailedNodes()
	c.applyReport(c.latestReport, nil)
}

// announceNodeFailures does not wait for the next poll, which is seconds away in a large cluster.
func (c *Cluster) announceNodeFailures() {
	c.refreshMutex.Lock()
	defer c.refreshMutex.Unlock()
	if c.markFailedNodes() {
		c.applyReport(c.latestReport, nil)
	}
}

// markFailedNodes adds to latestReport the failures that only the view has yet, and reports whether there are any.
func (c *Cluster) markFailedNodes() (hasChanged bool) {
	for index := range c.latestReport.Nodes {
		reported := &c.latestReport.Nodes[index]
		if node, _ := c.control.GetNode(reported.Node.Name); node.DownSince != 0 && node.State != cluster.NodeRemoved &&
			reported.Node.DownSince == 0 && node.Revision > reported.Node.Revision {
			c.latestReport.Warnings = append(c.latestReport.Warnings, controlclient.NewNodeDownWarning(&node))
			reported.Node, reported.Alive, hasChanged = node, false, true
		}
	}
	return hasChanged
}

// applyReport requires refreshMutex. With err, report stands in for the leader's.
func (c *Cluster) applyReport(report controlclient.Status, err error) {
	for _, listWarnings := range c.warningSources {
		report.Warnings = append(slices.Clip(report.Warnings), listWarnings()...)
	}
	status := convertStatus(report, c.clock.Now())

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil { // no report says that the earlier problems have ended
		status.Problems = mergeProblems(c.status.Problems, status.Problems)
	}
	if c.cells != nil {
		replaceCellProblems(&status, c.cells.ListProblems())
		c.cells.AddLoad(&status)
	}
	for _, change := range reconcileProblems(c.status.Problems, status.Problems, status.Time) {
		c.onHealth(change)
	}
	c.status = status
	if err == nil {
		c.history.addSample(status)
		for _, change := range c.blind.update(report.Nodes, c.control.GetCamera, c.clock.Now()) {
			c.onHealth(change)
		}
	}
}

// GetStatus returns the latest status, without Gateway and Cameras. Its slices are read-only.
func (c *Cluster) GetStatus() api.Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.status
}

// ListHistory returns at most maxCount samples of interval, oldest first.
func (c *Cluster) ListHistory(interval clock.Interval, maxCount int) []api.StatusSample {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.history.listSamples(interval, maxCount)
}

// buildReportFromView stands in for the leader's report with the last known membership.
func buildReportFromView(control Control) controlclient.Status {
	report := controlclient.Status{Settings: control.GetSettings(), Warnings: []controlclient.Warning{{
		Code: "control_unavailable",
		Message: "no control leader answers, so nothing changes or fails over, and the nodes' states are unknown. A camera " +
			"is recorded only while its capture node and two of its record nodes run: restore a majority of the control nodes or, if those that are " +
			"left elect no leader, run `faircam recover-quorum` on one",
	}}}
	cameraCounts := map[string]int{}
	for _, camera := range control.ListSharedCameras() {
		if epoch, found := camera.GetLatestEpoch(); found && epoch.Seal == nil {
			cameraCounts[epoch.Owner]++
			for _, member := range epoch.Nodeset {
				cameraCounts[member]++
			}
		}
	}
	for _, node := range control.ListNodes("") {
		report.Nodes = append(report.Nodes, controlclient.NodeStatus{
			Node: node, Alive: node.DownSince == 0 && node.Role != cluster.RoleControl, CameraCount: cameraCounts[node.Name],
		})
	}
	return report
}
