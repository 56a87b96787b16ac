package control

import (
	"maps"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// controller makes the leader's decisions. It is single-threaded and does no I/O: the leader commits what
// stateStore.takeEntries returns. It only dispatches requests and periodic work to the services below, each of which
// depends on earlier ones only.
type controller struct {
	store           *stateStore
	version         *versionService
	sharedDocuments *documentService
	access          *accessCopier
	recovery        *recoveryGuard
	space           *spaceEstimator
	retention       *retentionPolicy
	holds           *holdService
	auditor         *lossAuditor
	merger          *stateMerger
	admission       *cameraService
	nodesets        *nodesetPolicy
	epochs          *epochService
	eventGroup      *eventGroupService
	members         *nodeService
	owners          *ownerAssigner
	reporter        *statusReporter

	stage    documentStage
	metrics  *metrics
	lastScan time.Time
}

// newController opens the leader's first transaction on loaded.
func newController(loaded state, config Config, monitor *monitor, metrics *metrics,
	listMembers func() map[string]bool) *controller {
	c := buildController(newStateStore(loaded, monitor.clock), config, monitor, metrics, listMembers)
	header := &c.store.header
	lastRevision := c.store.startLeaderRange()
	if lastRevision == 0 && (config.restoreCredentialVersion != 0 || config.controlGeneration != 0) {
		c.recovery.suspendCredentials(config.restoreCredentialVersion)
	} else if lastRevision == 0 {
		header.Settings.ClusterVersion = cluster.FormatVersion
	}
	monitor.setClusterVersion(header.Settings.GetClusterVersion())
	if header.Settings.LeaderRevision == 0 { // The previous leader wrote no access copies.
		c.store.removeDocument(accessBaselineCopyID)
	}
	c.recovery.initializeEpochGuard(lastRevision)
	if settings := &header.Settings; settings.Generation != config.controlGeneration {
		settings.ParentGeneration, settings.ParentRevision = settings.Generation, lastRevision
	}
	header.Settings.Generation = config.controlGeneration
	header.Settings.RecordNodeCount = countRecordNodes(maps.Values(c.store.nodes))
	c.retention.initializeRetention(lastRevision)
	monitor.expectNodes(c.store.nodes)
	return c
}

// buildController connects the services.
func buildController(store *stateStore, config Config, monitor *monitor, metrics *metrics,
	listMembers func() map[string]bool) *controller {
	clock, logger, schedule, plannerState := monitor.clock, monitor.logger, newAuditSchedule(), newPlannerState(&store.state)
	c := &controller{store: store, stage: documentStage{}, metrics: metrics}
	c.version = &versionService{store: store, monitor: monitor, logger: logger, listMembers: listMembers}
	c.sharedDocuments = &documentService{store: store}
	c.access = &accessCopier{store: store, monitor: monitor}
	c.recovery = &recoveryGuard{
		store: store, monitor: monitor, clock: clock, logger: logger, config: config, listMembers: listMembers, access: c.access,
	}
	c.space = &spaceEstimator{store: store, monitor: monitor, clock: clock}
	c.retention = &retentionPolicy{
		store: store, monitor: monitor, clock: clock, logger: logger, config: config, auditSchedule: schedule, space: c.space,
	}
	c.holds = &holdService{
		store: store, clock: clock, auditSchedule: schedule, access: c.access, space: c.space, storedRevisions: map[string]int64{},
	}
	c.auditor = &lossAuditor{
		store: store, monitor: monitor, clock: clock, logger: logger, auditSchedule: schedule, access: c.access,
		recovery: c.recovery, retention: c.retention, space: c.space,
	}
	c.merger = &stateMerger{
		store: store, monitor: monitor, clock: clock, logger: logger, auditSchedule: schedule, sharedDocuments: c.sharedDocuments,
		access: c.access, recovery: c.recovery, retention: c.retention, version: c.version,
	}
	c.admission = &cameraService{
		store: store, monitor: monitor, clock: clock, metrics: metrics, planner: plannerState, space: c.space, holds: c.holds,
		retention: c.retention,
	}
	c.nodesets = &nodesetPolicy{store: store, monitor: monitor, clock: clock, logger: logger, config: config}
	c.epochs = &epochService{store: store, clock: clock, recovery: c.recovery, auditor: c.auditor, nodesets: c.nodesets}
	c.eventGroup = &eventGroupService{store: store, monitor: monitor, clock: clock, logger: logger}
	c.members = &nodeService{
		store: store, monitor: monitor, clock: clock, logger: logger, listMembers: listMembers, planner: plannerState,
		recovery: c.recovery, space: c.space, eventGroup: c.eventGroup,
	}
	c.owners = &ownerAssigner{
		store: store, monitor: monitor, clock: clock, logger: logger, metrics: metrics, planner: plannerState,
		nodesets: c.nodesets, members: c.members, epochs: c.epochs,
	}
	c.reporter = &statusReporter{
		store: store, monitor: monitor, clock: clock, listMembers: listMembers, planner: plannerState, recovery: c.recovery,
		retention: c.retention, space: c.space, auditor: c.auditor, owners: c.owners, members: c.members,
		eventGroup: c.eventGroup, version: c.version,
	}
	store.onCameraStored = plannerState.SetCamera
	store.onNodeStored = func(previous, next cluster.Node) {
		c.retention.applyRetentionFlag(previous, next)
		if next.Role == cluster.RoleCapture {
			plannerState.SetNode(next)
		}
	}
	return c
}

// listMaintenanceSteps returns the work of one maintenanceInterval, in order. The leader serves requests and the planner
// between the steps.
func (c *controller) listMaintenanceSteps() []func() {
	steps := []func(){c.maintainMembers, c.maintainDiskSpace, c.maintainExpiry}
	if c.store.hasPendingWork || time.Since(c.lastScan) >= scanInterval {
		c.store.hasPendingWork, c.lastScan = false, time.Now()
		steps = append(steps, c.members.deleteRemovedNodes, c.epochs.reassignOrphanedEpochs)
		if !c.recovery.mayLackEpochs() { // Otherwise no epoch opens.
			steps = append(steps, c.nodesets.listScanSteps()...)
		}
		steps = append(steps, c.publishStatus)
	}
	return append(steps, c.store.deleteExpiredReceipts, c.stage.deleteExpiredUploads)
}

func (c *controller) maintainMembers() {
	c.version.raiseClusterVersion()
	c.eventGroup.updateEventGroup()
	if !c.recovery.mayLackEpochs() { // The record nodes have also returned the access copies that the state may have lacked.
		c.access.storeAccessBaseline()
	}
	c.store.migrateAddedFields()
	c.members.completeDecommissions()
}

func (c *controller) maintainDiskSpace() {
	c.retention.enforceClockFloor()
	c.holds.noteStoredRevisions(c.space.listRecordReports())
	c.space.updateDiskSpace()
}

func (c *controller) maintainExpiry() {
	if auditedUntil, isAudited := c.auditor.runAudits(); isAudited {
		c.retention.advanceExpiry(auditedUntil)
	}
}

func (c *controller) publishStatus() { c.metrics.publishStatus(c.reporter.buildStatus()) }
