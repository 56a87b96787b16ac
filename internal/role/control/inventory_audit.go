package control

import (
	"context"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/cluster/rpc"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/media/segment"
)

// An inventory audit compares what the members of each epoch store with what was acknowledged. It finds losses and
// prunable epochs. The expiry time advances only while every reported removal has been audited, so a loss is always
// judged against an expiry time that is no later than the removal's.
const (
	minAuditInterval = 2 * time.Second
	// auditRepeatDelay is when a changed node is audited again. By then the writers of its open epochs have told the
	// other members how much was acknowledged.
	auditRepeatDelay = 20 * time.Second
	// fullAuditInterval is long because pruning makes every gateway persist its whole view.
	fullAuditInterval = 10 * time.Minute
	inventoryTimeout  = 3 * time.Second
	camerasPerQuery   = 250
	// maxQueryRate, in queries per second, holds an audit to about one of the leader's cores.
	maxQueryRate  = 250_000
	maxQueryBurst = 10_000
)

// inventoryFetcher calls controlclient.ListInventoriesMethod on a record node.
type inventoryFetcher func(member cluster.Node, queries []controlclient.InventoryQuery) ([]controlclient.EpochInventory,
	error)

// storageVersion changes whenever a record node may have lost copies.
type storageVersion struct {
	incarnation  string
	removalCount int64
	isRemoved    bool
	isOverdue    bool // down for memberDownTimeout
}

// auditSchedule decides which cameras the next audit covers.
type auditSchedule struct {
	running          *inventoryAudit
	lastStart        time.Time
	nextFullAudit    time.Time
	auditedVersions  map[string]storageVersion // by node
	repeats          map[string]auditRepeat    // by node
	requestedCameras map[string]bool
}

// auditRepeat is a node's next audit.
type auditRepeat struct {
	time time.Time
	// sealedSince omits the epochs that had their final seal before it.
	sealedSince clock.Time
}

// lossAuditor runs the inventory audits, and stores the losses and prunings that they find.
type lossAuditor struct {
	store         *stateStore
	monitor       *monitor
	clock         *clock.Clock
	logger        *slog.Logger
	auditSchedule *auditSchedule
	access        *accessCopier
	recovery      *recoveryGuard
	retention     *retentionPolicy
	space         *spaceEstimator

	// fetchInventories is the controller's only I/O. It runs outside the writer's goroutine.
	fetchInventories inventoryFetcher
}

func newAuditSchedule() *auditSchedule {
	return &auditSchedule{
		lastStart: time.Now(), nextFullAudit: time.Now().Add(scanInterval), auditedVersions: map[string]storageVersion{},
		repeats: map[string]auditRepeat{}, requestedCameras: map[string]bool{},
	}
}

func newInventoryFetcher(ctx context.Context, client *rpc.Client) inventoryFetcher {
	limiter := rate.NewLimiter(maxQueryRate, maxQueryBurst)
	return func(member cluster.Node, queries []controlclient.InventoryQuery) ([]controlclient.EpochInventory, error) {
		if err := limiter.WaitN(ctx, min(len(queries), maxQueryBurst)); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
		defer cancel()
		return controlclient.ListInventoriesMethod.Call(ctx, client, member.Address, queries)
	}
}

// inventoryAudit is one pass over some cameras. Its goroutine owns it until done is closed.
type inventoryAudit struct {
	cameras   []*cluster.Camera
	nodes     map[string]cluster.Node
	fetch     inventoryFetcher
	prunes    bool
	startTime clock.Time
	// getExpiry returns the expiry that applies to a camera.
	getExpiry func(*cluster.Camera) auditedExpiry

	// dueNodes has the auditRepeat.sealedSince of each node whose epochs the audit covers, and requestedCameras the cameras
	// that it covers whole. dueNodes is nil in a full audit.
	dueNodes         map[string]clock.Time
	requestedCameras map[string]bool

	silentNodes map[string]bool
	// revised has the changed copies of cameras, each with the Revision that it was made from.
	revised []cluster.Camera
	done    chan struct{}
}

// auditedExpiry decides whether a camera's missing video is a loss.
type auditedExpiry struct {
	// expiryTime is the committed one, and getExpiryAt returns what a leader would have committed at a given time.
	expiryTime  clock.Time
	getExpiryAt func(clock.Time) clock.Time
	// obeyedExpiry is the latest expiry time that a record node may have obeyed, also under a lost state.
	obeyedExpiry     clock.Time
	budgetExpiryTime clock.Time // of the settings
	// budgetRetention is the camera's retention, or zero if its budget is not judged.
	budgetRetention time.Duration
	// retentionRevision is that of the settings, or zero without a confirmed retention.
	retentionRevision int64
	// keepsWhatFits means that the confirmed retention is 0.
	keepsWhatFits bool
	// lostExpiryTime is the part of obeyedExpiry that is from another state.
	lostExpiryTime clock.Time
}

// epochInventory unites the answers of an epoch's members.
type epochInventory struct {
	// isUnchanged means that no member was asked, because none has lost copies since the epoch's last audit.
	isUnchanged bool
	// isComplete means that every member has answered or is declared dead.
	isComplete, hasSegments bool
	// overdueMembers have been down for memberDownTimeout. isAnswerExpected means that another member has not answered.
	overdueMembers          []string
	isAnswerExpected        bool
	silentMembers           []string
	expiredSequence         uint64
	runs                    []segment.Run
	held                    map[clock.Interval]clock.Interval // the stored part of each queried hold
	watermark               uint64
	announced               segment.Run // the longest EpochInventory.Announced
	expired                 segment.Run // the newest run of the camera that a member has expired
	evictedUntil, evictedAt clock.Time
	evictedUnexpired        clock.Interval // from EpochInventory.EvictedFrom
	evictedRuns             []segment.Run  // the last of each member whose last deletion was an eviction
	revived                 []clock.Interval
	storedInLostTail        []clock.Interval
	// meanSegmentBytes is that of the member with the most copies, which are copyCount.
	meanSegmentBytes int64
	copyCount        uint64
}

// runAudits applies a finished audit or starts a due one. If isAudited is true, every removal that was reported before
// auditedUntil has been audited.
func (l *lossAuditor) runAudits() (auditedUntil clock.Time, isAudited bool) {
	schedule := l.auditSchedule
	if audit := schedule.running; audit != nil {
		select {
		case <-audit.done:
			return audit.startTime, l.applyAudit(audit)
		default:
			return 0, false
		}
	}
	if l.recovery.mayLackEpochs() {
		return 0, false // It may also have holds that were released.
	}
	changedVersions := l.listChangedStorage()
	if time.Since(schedule.lastStart) < minAuditInterval {
		return l.clock.Now(), len(changedVersions) == 0
	}
	// A leader's first audit covers every epoch anyway.
	isFull := time.Now().After(schedule.nextFullAudit) || len(schedule.auditedVersions) == 0 && l.hasAllRecordReports() ||
		l.areBudgetsDue()
	if isFull {
		schedule.nextFullAudit = time.Now().Add(fullAuditInterval)
		l.deleteRemovedCameras()
	}
	dueNodes, requestedCameras := l.takeDueNodes(changedVersions), schedule.requestedCameras
	if len(l.store.cameras) == 0 || !isFull && len(dueNodes)+len(requestedCameras) == 0 {
		clear(requestedCameras)
		return l.clock.Now(), true
	}
	audit := l.newAudit(slices.Collect(maps.Values(l.store.cameras)), isFull)
	schedule.running, schedule.lastStart, schedule.requestedCameras = audit, time.Now(), map[string]bool{}
	go func() {
		if !isFull {
			audit.dueNodes, audit.requestedCameras = dueNodes, requestedCameras
			audit.selectCameras()
		}
		audit.run()
	}()
	return 0, false
}

func (l *lossAuditor) hasAllRecordReports() bool {
	members := l.store.getLayout().ListNodes(cluster.RoleRecord)
	return len(members) > 0 && !slices.ContainsFunc(members, func(member cluster.Node) bool {
		return member.DownSince == 0 && l.monitor.getHealth(member.Name).report.Record == nil
	})
}

// listChangedStorage returns the versions of the record nodes that may have lost copies since their last audit.
func (l *lossAuditor) listChangedStorage() map[string]storageVersion {
	changed := map[string]storageVersion{}
	for name, member := range l.store.nodes {
		if member.Role != cluster.RoleRecord {
			continue
		}
		var version storageVersion // of a node that is down, so that its return is a change
		if health := l.monitor.getHealth(name); member.IsDeclaredDead() {
			version.isRemoved = true
		} else if member.DownSince != 0 {
			version.isOverdue = l.clock.Now().Sub(member.DownSince) >= memberDownTimeout
		} else if report := health.report.Record; report != nil {
			version.incarnation, version.removalCount = health.incarnation, report.RemovalCount
		}
		if audited, wasAudited := l.auditSchedule.auditedVersions[name]; !wasAudited || audited != version {
			changed[name] = version
		}
	}
	return changed
}

// takeDueNodes returns inventoryAudit.dueNodes of the next audit.
func (l *lossAuditor) takeDueNodes(changedVersions map[string]storageVersion) map[string]clock.Time {
	schedule, dueNodes := l.auditSchedule, map[string]clock.Time{}
	for name, repeat := range schedule.repeats {
		if time.Now().After(repeat.time) {
			dueNodes[name] = repeat.sealedSince
			delete(schedule.repeats, name)
		}
	}
	for name, version := range changedVersions {
		_, wasAudited := schedule.auditedVersions[name]
		schedule.auditedVersions[name] = version
		repeat := auditRepeat{time: time.Now().Add(auditRepeatDelay)}
		if !wasAudited { // An election changes no storage, so one audit of the old epochs suffices.
			repeat.sealedSince = l.clock.Now().Add(-auditRepeatDelay)
		}
		if version != (storageVersion{}) || !wasAudited {
			dueNodes[name], schedule.repeats[name] = 0, repeat
		}
	}
	maps.DeleteFunc(dueNodes, func(name string, _ clock.Time) bool { return l.store.load.GetEpochCount(name) == 0 })
	return dueNodes
}

func (a *inventoryAudit) hasDueMember(epoch *cluster.Epoch) bool {
	return slices.ContainsFunc(epoch.Nodeset, func(member string) bool {
		sealedSince, isDue := a.dueNodes[member]
		return isDue && (!epoch.IsFinal() || epoch.Seal.SealedAt >= sealedSince)
	})
}

// selectCameras keeps those that are requested or have a due epoch. It can visit every epoch, so it runs on the audit's goroutine.
func (a *inventoryAudit) selectCameras() {
	a.cameras = slices.DeleteFunc(a.cameras, func(camera *cluster.Camera) bool {
		for index := 0; index < len(camera.Epochs) && len(a.dueNodes) > 0; index++ {
			if a.hasDueMember(&camera.Epochs[index]) {
				return false
			}
		}
		return !a.requestedCameras[camera.ID]
	})
}

func (l *lossAuditor) newAudit(cameras []*cluster.Camera, prunes bool) *inventoryAudit {
	clusterSettings, state := l.store.header.Settings, l.store.header.Retention
	var budgetExpiry, reportedExpiry clock.Time
	if clusterSettings.Retention == 0 {
		budgetExpiry = l.retention.computeExpiry(0, l.clock.Now(), nil)
	}
	for _, report := range l.space.listRecordReports() {
		reportedExpiry = max(reportedExpiry, report.ExpiryTime)
	}
	if reportedExpiry > clusterSettings.ExpiryTime {
		clusterSettings.LostExpiryTime = max(clusterSettings.LostExpiryTime, reportedExpiry)
	}
	getExpiry := func(camera *cluster.Camera) auditedExpiry {
		settings := clusterSettings.ResolveCamera(camera)
		retention := settings.Retention
		expiry := auditedExpiry{
			expiryTime: settings.ExpiryTime, obeyedExpiry: settings.GetLatestExpiryTime(), lostExpiryTime: settings.LostExpiryTime,
			budgetExpiryTime: settings.BudgetExpiryTime, keepsWhatFits: retention == 0 && !state.IsFrozen,
			getExpiryAt: func(instant clock.Time) clock.Time {
				if state.IsFrozen {
					return 0
				} else if retention == 0 {
					return budgetExpiry
				}
				return subtractMeasuredTime(instant, retention, state.ClockSteps)
			},
		}
		if retention > 0 && !state.IsFrozen {
			if expiry.retentionRevision = settings.RetentionRevision; settings.HasClusterVersion(cluster.FormatVersion3) {
				expiry.budgetRetention = retention
			}
		}
		return expiry
	}
	return &inventoryAudit{
		cameras: cameras, nodes: maps.Clone(l.store.nodes), fetch: l.fetchInventories, prunes: prunes,
		startTime: l.clock.Now(), silentNodes: map[string]bool{}, done: make(chan struct{}), getExpiry: getExpiry,
	}
}

// applyAudit stores the revised cameras, up to one transaction's worth per call, and reports whether it has finished.
func (l *lossAuditor) applyAudit(audit *inventoryAudit) (isComplete bool) {
	schedule := l.auditSchedule
	for ; len(audit.revised) > 0; audit.revised = audit.revised[1:] {
		if len(l.store.changedKeys) >= maxBatchSize {
			return false
		}
		revised := audit.revised[0]
		if stored := l.store.cameras[revised.ID]; stored != nil && stored.Revision == revised.Revision {
			l.logNewLosses(stored, &revised)
			l.access.noteEmptyCamera(l.store.storeCamera(revised))
		} else {
			schedule.requestedCameras[revised.ID] = true
		}
	}
	for name := range audit.silentNodes {
		schedule.repeats[name] = auditRepeat{time: time.Now().Add(auditRepeatDelay)}
	}
	schedule.running = nil
	return true
}

func (a *inventoryAudit) run() {
	defer close(a.done)
	for cameras := range slices.Chunk(a.cameras, camerasPerQuery) {
		inventories := a.queryMembers(cameras, a.dueNodes != nil)
		// Members answer at different moments, so a segment that is being written or moved can be missed. A new loss
		// counts only where a second query, after the first has ended, finds it too.
		suspected := map[string][]cluster.Loss{}
		var suspects []*cluster.Camera
		for _, camera := range cameras {
			if losses := a.findNewLosses(camera, inventories[camera.ID]); len(losses) > 0 {
				suspected[camera.ID], suspects = losses, append(suspects, camera)
			}
		}
		maps.Copy(inventories, a.queryMembers(suspects, false))
		for _, camera := range cameras {
			a.reviseCamera(camera, inventories[camera.ID], suspected[camera.ID])
		}
	}
}

func (a *inventoryAudit) reviseCamera(stored *cluster.Camera, inventories map[uint32]*epochInventory,
	suspected []cluster.Loss) {
	camera := *stored
	confirmed := intersectLosses(a.findNewLosses(stored, inventories), suspected)
	remaining := a.settleProvisionalLosses(stored, removeFoundVideo(stored, inventories), inventories)
	camera.Losses = addLosses(remaining, confirmed)
	camera.Holds = a.extendStoredIntervals(stored, inventories)
	camera.Revived = a.getExpiry(stored).extendRevivedVideo(stored, inventories)
	if a.prunes {
		camera.IsOverBudget = a.isOverBudget(stored, inventories)
	}
	isPruned := a.prunes && a.pruneEpochs(&camera, inventories)
	if isPruned || camera.IsOverBudget != stored.IsOverBudget || !slices.Equal(camera.Losses, stored.Losses) || !slices.Equal(camera.Holds, stored.Holds) ||
		!reflect.DeepEqual(camera.Revived, stored.Revived) {
		a.revised = append(a.revised, camera)
	}
}

// queryMembers returns the inventory of each epoch, by camera and epoch number. It makes one call to each member.
func (a *inventoryAudit) queryMembers(cameras []*cluster.Camera, omitsUnchanged bool) map[string]map[uint32]*epochInventory {
	inventories, questions := map[string]map[uint32]*epochInventory{}, map[string][]controlclient.InventoryQuery{}
	unchanged := &epochInventory{isUnchanged: true}
	for _, camera := range cameras {
		inventories[camera.ID] = make(map[uint32]*epochInventory, len(camera.Epochs))
		revivedBounds := a.getExpiry(camera).getRevivedBounds()
		// Holds, losses and revived video are judged over all epochs of a camera.
		needsAllEpochs := !omitsUnchanged || a.requestedCameras[camera.ID] || revivedBounds.End != 0 ||
			len(camera.Holds)+len(camera.Losses)+len(camera.Revived.Intervals) > 0
		for _, epoch := range camera.Epochs {
			if !needsAllEpochs && epoch.IsFinal() && !a.hasDueMember(&epoch) {
				inventories[camera.ID][epoch.Number] = unchanged
				continue
			}
			inventory := &epochInventory{isComplete: true}
			query := controlclient.InventoryQuery{
				Camera: camera.ID, Epoch: epoch.Number, Holds: listGrowingHolds(camera, &epoch), Revived: revivedBounds,
				LostTail: getLostTailBounds(camera, &epoch),
			}
			inventories[camera.ID][epoch.Number] = inventory
			for _, name := range epoch.Nodeset {
				switch member, exists := a.nodes[name]; {
				case member.IsDeclaredDead():
				case member.DownSince != 0 && a.startTime.Sub(member.DownSince) >= memberDownTimeout:
					inventory.addSilence(name, true)
				case !exists || member.DownSince != 0 || a.silentNodes[name] || a.fetch == nil:
					inventory.addSilence(name, false)
				default:
					questions[name] = append(questions[name], query)
				}
			}
		}
	}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for name, queries := range questions {
		calls.Go(func() {
			answers, _ := a.fetch(a.nodes[name], queries) // A failure gives no answers.
			mutex.Lock()
			defer mutex.Unlock()
			for index, query := range queries {
				if inventory := inventories[query.Camera][query.Epoch]; len(answers) == len(queries) {
					inventory.addAnswer(query, answers[index])
				} else {
					inventory.addSilence(name, false)
					a.silentNodes[name] = true
				}
			}
		})
	}
	calls.Wait()
	return inventories
}

func (i *epochInventory) addSilence(member string, isOverdue bool) {
	i.isComplete, i.silentMembers = false, append(i.silentMembers, member)
	if isOverdue {
		i.overdueMembers = append(i.overdueMembers, member)
	} else {
		i.isAnswerExpected = true
	}
}

func (i *epochInventory) addAnswer(query controlclient.InventoryQuery, answer controlclient.EpochInventory) {
	i.hasSegments = i.hasSegments || answer.HasSegments
	if answer.CopyCount > i.copyCount {
		i.meanSegmentBytes, i.copyCount = answer.MeanSegmentBytes, answer.CopyCount
	}
	i.revived = append(i.revived, answer.Revived...)
	i.storedInLostTail = append(i.storedInLostTail, answer.StoredInLostTail...)
	i.runs = segment.MergeRuns(slices.Concat(i.runs, answer.Runs))
	for index, held := range answer.Held[:min(len(answer.Held), len(query.Holds))] {
		if i.held == nil {
			i.held = map[clock.Interval]clock.Interval{}
		}
		i.held[query.Holds[index]] = uniteIntervals(i.held[query.Holds[index]], held)
	}
	i.watermark, i.expiredSequence = max(i.watermark, answer.Watermark), max(i.expiredSequence, answer.ExpiredSequence)
	if answer.Announced.Last > i.announced.Last {
		i.announced = answer.Announced
	}
	if answer.DeletedCause == cluster.CauseDiskFull {
		i.evictedUntil, i.evictedRuns = max(i.evictedUntil, answer.Deleted.End), append(i.evictedRuns, answer.Deleted)
	} else if answer.Deleted.End > i.expired.End {
		i.expired = answer.Deleted
	}
	if answer.EvictedFrom != 0 && answer.EvictedFrom < answer.EvictedUntil {
		i.evictedUnexpired = uniteIntervals(i.evictedUnexpired, clock.Interval{Start: answer.EvictedFrom, End: answer.EvictedUntil})
	}
	i.evictedUntil, i.evictedAt = max(i.evictedUntil, answer.EvictedUntil), max(i.evictedAt, answer.EvictedAt)
}
