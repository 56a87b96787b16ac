package control

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/consensus"
	"github.com/faircam/faircam/internal/role/control/placement"
	"github.com/faircam/faircam/internal/role/control/planner"
)

// maxSkippedRanges bounds header.Skipped.
const maxSkippedRanges = 32

// controller is the leader's copy of the state, with the decisions that change it. It is single-threaded
// and does no I/O: the leader commits what takeEntries returns.
type controller struct {
	state
	config      Config
	clock       *clock.Clock
	logger      *slog.Logger
	monitor     *monitor
	metrics     *metrics
	listMembers func() map[string]bool

	changedKeys map[string]struct{} // since the last commit
	changeCount int                 // calls of markChanged
	load        *placement.Load
	planner     *planner.State
	layout      *layout // nil after a node changed
	lastScan    time.Time
	deletion    deletionState
	epochGuard  lostEpochGuard
	// oneDomainUntil is set by checkStalledDomain.
	oneDomainUntil time.Time
	// hasPendingWork is set when a scan stopped at its rate limit.
	hasPendingWork bool
}

// layout caches what depends only on the nodes.
type layout struct {
	*placement.Topology
	limits        placement.Limits
	recordSubsets map[string][]placement.Member
}

func newController(loaded state, config Config, monitor *monitor, metrics *metrics,
	listMembers func() map[string]bool) *controller {
	c := &controller{
		state: loaded, config: config, clock: monitor.clock, logger: monitor.logger, monitor: monitor, metrics: metrics,
		listMembers: listMembers, changedKeys: map[string]struct{}{}, load: placement.NewLoad(),
		planner: planner.NewState(),
	}
	for _, node := range c.nodes { // The layout omits removed nodes, whose failure only the planner can detect.
		if node.Role == cluster.RoleCapture {
			c.planner.SetNode(node)
		}
	}
	for _, camera := range c.cameras {
		c.load.ReplaceCamera(nil, camera)
		c.planner.SetCamera(camera)
	}
	lastRevision := c.header.Revision
	skipped := c.header.Skipped[max(0, len(c.header.Skipped)-maxSkippedRanges+1):]
	c.header.Skipped = append(slices.Clone(skipped), revisionRange{
		After: lastRevision, Before: c.markChanged(headerKey), Generation: c.header.Settings.Generation,
	})
	if lastRevision == 0 && (config.restoreGeneration != 0 || config.controlGeneration != 0) {
		c.suspendCredentials(config.restoreGeneration)
	} else if lastRevision == 0 {
		c.header.Settings.ClusterVersion = cluster.FormatVersion
	}
	monitor.setClusterVersion(c.header.Settings.GetClusterVersion())
	if c.header.Settings.LeaderRevision == 0 { // The previous leader wrote no access copies.
		c.removeDocument(accessBaselineCopyID)
	}
	c.initializeEpochGuard(lastRevision)
	if settings := &c.header.Settings; settings.Generation != config.controlGeneration {
		settings.ParentGeneration, settings.ParentRevision = settings.Generation, lastRevision
	}
	c.header.Settings.Generation = config.controlGeneration
	c.header.Settings.RecordNodeCount = countRecordNodes(maps.Values(c.nodes))
	c.initializeRetention(lastRevision)
	monitor.expectNodes(c.nodes)
	return c
}

// markChanged adds key to the open transaction and returns the transaction's revision.
func (c *controller) markChanged(key string) int64 {
	if len(c.changedKeys) == 0 {
		c.header.Revision = max(c.header.Revision+1, int64(c.clock.Now())/int64(time.Microsecond))
		c.changedKeys[headerKey] = struct{}{}
	}
	c.changedKeys[key] = struct{}{}
	c.changeCount++
	return c.header.Revision
}

// takeEntries ends the open transaction and returns its writes.
func (c *controller) takeEntries() ([]consensus.Entry, error) {
	entries := make([]consensus.Entry, 0, len(c.changedKeys))
	for _, key := range slices.Sorted(maps.Keys(c.changedKeys)) {
		entry, err := c.encodeEntry(key)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	c.changedKeys = map[string]struct{}{}
	return entries, nil
}

// storeCamera stores a camera. The caller must have cloned any slice or map that it changed.
func (c *controller) storeCamera(camera cluster.Camera) *cluster.Camera {
	camera.DeclaredRevision = camera.GetDeclaredRevision()
	camera.Revision = c.markChanged(cameraPrefix + camera.ID)
	if hasListedChange(c.cameras[camera.ID], &camera) {
		c.header.ListedRevision = camera.Revision
	}
	requestSourceSeal(&camera, c.cameras[camera.ID])
	c.load.ReplaceCamera(c.cameras[camera.ID], &camera)
	c.planner.SetCamera(&camera)
	c.updatePages(c.cameras[camera.ID], &camera)
	c.replaceHolds(c.cameras[camera.ID], &camera)
	c.cameras[camera.ID] = &camera
	c.deleteAddedFields(camera.ID)
	return &camera
}

// hasListedChange reports whether gateways list camera differently from stored, which may be nil, apart from live state.
func hasListedChange(stored, camera *cluster.Camera) bool {
	return stored == nil || stored.DeclaredRevision != camera.DeclaredRevision || !slices.Equal(stored.Losses, camera.Losses) ||
		!slices.EqualFunc(stored.Holds, camera.Holds, func(a, b cluster.Hold) bool {
			return a.ID == b.ID && a.IsPending == b.IsPending
		})
}

func (c *controller) deleteCamera(id string) {
	c.header.ListedRevision = c.markChanged(cameraPrefix + id)
	c.load.ReplaceCamera(c.cameras[id], nil)
	c.updatePages(c.cameras[id], nil)
	delete(c.cameras, id)
	c.deleteAddedFields(id)
}

func (c *controller) storeNode(node cluster.Node) {
	node.StateRevision = node.GetStateRevision()
	node.Revision = c.markChanged(nodePrefix + node.Name)
	c.applyRetentionFlag(c.nodes[node.Name], node)
	c.nodes[node.Name] = node
	c.layout, c.hasPendingWork = nil, true
	if node.Role == cluster.RoleCapture {
		c.planner.SetNode(node)
	}
	if node.Role == cluster.RoleRecord {
		c.header.Settings.RecordNodeCount = countRecordNodes(maps.Values(c.nodes))
	}
}

func (c *controller) getLayout() *layout {
	if c.layout == nil {
		topology := placement.NewTopology(maps.Clone(c.nodes))
		c.layout = &layout{
			Topology: topology, limits: c.reserveHeldSpace(topology.ComputeLimits(c.header.Settings.Retention)),
			recordSubsets: map[string][]placement.Member{},
		}
	}
	return c.layout
}

// runMaintenance does the periodic work. An idle cluster costs one pass over its cameras per scanInterval.
func (c *controller) runMaintenance() {
	c.raiseClusterVersion()
	c.updateEventGroup()
	if !c.mayLackEpochs() { // The record nodes have also returned the access copies that the state may have lacked.
		c.storeAccessBaseline()
	}
	c.migrateAddedFields()
	c.completeDecommissions()
	c.maintainRetention()
	c.deleteExpiredReceipts()
	if c.hasPendingWork || time.Since(c.lastScan) >= scanInterval {
		c.hasPendingWork, c.lastScan = false, time.Now()
		c.deleteRemovedNodes()
		c.reassignOrphanedEpochs()
		c.markOutdatedNodesets()
		c.metrics.publishStatus(c.buildStatus())
	}
}
