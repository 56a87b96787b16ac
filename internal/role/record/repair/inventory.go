package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/volume"
)

const (
	getInventories rpc.Method[[]inventoryQuery, []MemberInventory] = "repair.v1/GetInventories"
	requestRound   rpc.Method[rpc.Empty, rpc.Empty]                = "repair.v1/RequestRound"
)

// One call asks about at most maxPageEpochs epochs, and its reply has at most maxPageRuns runs.
const (
	maxPageEpochs = 1000
	maxPageRuns   = 50_000
)

type epochID struct {
	Camera string `cbor:"Camera"`
	Epoch  uint32 `cbor:"Epoch"`
}

// inventoryQuery asks for the first RunLimit runs of an epoch that reach FirstSequence. A zero RunLimit is
// no limit.
type inventoryQuery struct {
	epochID
	FirstSequence uint64 `cbor:"FirstSequence,omitempty"`
	RunLimit      int    `cbor:"RunLimit,omitempty"`
	// Expired is the caller's result of volume.Store.GetExpiredRun, which the receiver adopts.
	Expired segment.Run `cbor:"Expired,omitzero"`
	// Selection is zero unless the epoch is coded.
	Selection runSelection `cbor:"Selection,omitempty"`
}

// runSelection says which segments an answer's Runs has. The values are part of the wire format.
type runSelection uint8

const (
	selectCopies     runSelection = iota
	selectDataCopies              // see volume.Store.GetDataRuns
	selectExcused                 // see coded.Index.ListExcusedRuns
)

// MemberInventory is a node's answer about one epoch.
type MemberInventory struct {
	volume.Inventory
	IsTruncated bool `cbor:"IsTruncated,omitempty"` // more runs follow
	// State is the node's own view of its state, which can be newer than the caller's.
	State cluster.NodeState `cbor:"State"`
	// IsWritable means that a disk is neither failed nor slow. The sizes are the sums over such disks.
	IsWritable     bool  `cbor:"IsWritable"`
	AvailableBytes int64 `cbor:"AvailableBytes,omitempty"`
	CapacityBytes  int64 `cbor:"CapacityBytes,omitempty"`
	// LostCopiesAt is the latest time at which the node started with an empty disk or had a disk fault, or zero.
	LostCopiesAt clock.Time `cbor:"LostCopiesAt,omitempty"`
	// Offline reaches from the oldest control record that a disk had at the node's start to that start. A disk that was
	// rolled back looks as if it had been offline since its image was taken.
	Offline clock.Interval `cbor:"Offline,omitzero"`
	// ExpiredSequence covers every segment that Runs omits because it has expired.
	ExpiredSequence uint64 `cbor:"ExpiredSequence,omitempty"`
	// Retained is what the node's last round found, or nil if that did not have to read the epoch's index.
	Retained *RetainedSpans `cbor:"Retained,omitempty"`
	// SettledRevision is set if the node has a stripe with the epoch. It is the revision of the view under which all such
	// stripes last needed no work, or -1.
	SettledRevision int64 `cbor:"SettledRevision,omitempty"`
	// DataRuns and ExcusedRuns are the answers to the other selections, if they were requested.
	DataRuns, ExcusedRuns []segment.Run `cbor:"-"`
}

func (r *Repairer) serveInventories(_ context.Context, queries []inventoryQuery) ([]MemberInventory, error) {
	for _, query := range queries {
		r.Store.AdoptExpiredRun(query.Camera, query.Expired)
	}
	return r.listLocalInventories(queries), nil
}

func (r *Repairer) serveRoundRequest(context.Context, rpc.Empty) (rpc.Empty, error) {
	r.RequestRound()
	return rpc.Empty{}, nil
}

func (r *Repairer) listLocalInventories(queries []inventoryQuery) []MemberInventory {
	self, _ := r.Control.GetNode(r.Name)
	common, retained := MemberInventory{State: self.State}, *r.retainedSpans.Load()
	for _, disk := range r.Store.GetStatus() {
		if disk.WasEmpty {
			common.LostCopiesAt = max(common.LostCopiesAt, r.startedAt)
		}
		if recordedAt := clock.Time(disk.RecoveredRevision * int64(time.Microsecond)); recordedAt != 0 {
			common.Offline = clock.Interval{Start: min(recordedAt, cmp.Or(common.Offline.Start, recordedAt)), End: r.startedAt}
		}
		if disk.Failure != nil {
			common.LostCopiesAt = r.GetTime()
		} else if !disk.LastCorruptionAt.IsZero() {
			common.LostCopiesAt = max(common.LostCopiesAt, r.GetTime().Add(-time.Since(disk.LastCorruptionAt)))
		}
		if disk.Failure == nil && !disk.IsSlow {
			common.IsWritable = true
			common.AvailableBytes += disk.AvailableBytes
			common.CapacityBytes += disk.CapacityBytes
		}
	}
	answers := make([]MemberInventory, len(queries))
	for index, query := range queries {
		answer := common
		announced := r.GetAnnouncedWatermark(query.Camera, query.Epoch)
		answer.Inventory, answer.Retained = r.Store.GetInventory(query.Camera, query.Epoch), retained[query.epochID]
		answer.Watermark = max(answer.Watermark, announced.Sequence)
		answer.ExpiredSequence = r.Store.GetExpiredRun(query.Camera, query.Epoch).Last
		runs := answer.Runs
		switch query.Selection {
		case selectDataCopies:
			runs = r.Store.GetDataRuns(query.Camera, query.Epoch)
		case selectExcused:
			runs = r.Stripes.ListExcusedRuns(query.Camera, query.Epoch)
		case selectCopies:
			answer.SettledRevision = r.getSettledRevision(query.epochID)
		}
		runs = runs[sort.Search(len(runs), func(index int) bool { return runs[index].Last >= query.FirstSequence }):]
		answer.Runs = runs[:min(len(runs), cmp.Or(max(query.RunLimit, 0), len(runs)))]
		answer.IsTruncated = len(answer.Runs) < len(runs)
		answers[index] = answer
	}
	return answers
}

// epochMemory is what a round leaves to the next one.
type epochMemory struct {
	watermark uint64
	// finalInventories has each member's last answer from after the final seal.
	finalInventories map[string]MemberInventory
}

// collectInventories returns the epochs that this node is a member of. Unless it is decommissioning, it asks the
// other members only about epochs of which it holds segments or parity.
func (r *Repairer) collectInventories(ctx context.Context, cameras []cluster.Camera) ([]*EpochInventory, error) {
	var epochs []*EpochInventory
	settings, heldCopyCount := r.Control.GetSettings(), r.countHeldCopies()
	for _, camera := range cameras {
		for _, epoch := range camera.Epochs {
			if slices.Contains(epoch.Nodeset, r.Name) {
				e := r.newEpochInventory(camera.ID, epoch)
				e.hasStripes, e.heldCopyCount = r.Stripes.HasPieces(camera.ID, epoch.Number), heldCopyCount
				e.expiryTime, epochs = settings.ResolveCamera(&camera).ExpiryTime, append(epochs, e)
			}
		}
	}
	epochsByMember := map[string][]*EpochInventory{}
	for index, local := range r.getLocalInventories(epochs) {
		e := epochs[index]
		e.getSelf().setAnswer(local)
		// Only a bound known before the query proves that the answers include every second copy.
		e.LastSequence = max(local.Watermark, r.memory[e.getID()].watermark)
		if e.Epoch.Seal != nil {
			e.LastSequence = e.Epoch.Seal.LastSequence
		}
		needsAnswers := len(local.Runs)+len(local.UnreliableRuns) > 0 || e.hasStripes ||
			e.getSelf().Node.State == cluster.NodeDecommissioning
		for _, member := range e.Epoch.Nodeset {
			if member != r.Name && needsAnswers {
				epochsByMember[member] = append(epochsByMember[member], e)
			}
		}
	}
	err := r.queryMembers(ctx, epochsByMember)
	r.memory = make(map[epochID]epochMemory, len(epochs))
	for _, e := range epochs {
		r.memory[e.getID()] = e.summarizeAnswers()
		e.includeRemoteSpool()
	}
	return epochs, err
}

// includeRemoteSpool raises LastSequence to the last stored segment of an import that is sealed as empty, while a member
// is decommissioning. A capture node may have no other copy of those segments.
func (e *EpochInventory) includeRemoteSpool() {
	if !e.Epoch.Import || !e.Epoch.IsFinal() || e.Epoch.Seal.LastSequence != 0 ||
		!slices.ContainsFunc(e.Members, func(member Member) bool { return member.Node.State == cluster.NodeDecommissioning }) {
		return
	}
	for _, member := range e.Members {
		for _, run := range member.Inventory.Runs {
			e.LastSequence = max(e.LastSequence, run.Last)
		}
	}
}

func (r *Repairer) newEpochInventory(camera string, epoch cluster.Epoch) *EpochInventory {
	e := &EpochInventory{Camera: camera, Epoch: epoch, Self: r.Name, Members: make([]Member, len(epoch.Nodeset))}
	for index, name := range epoch.Nodeset {
		e.Members[index].Node, _ = r.Control.GetNode(name)
		e.Members[index].Node.Name = name
	}
	return e
}

func (m *Member) setAnswer(answer MemberInventory) {
	m.Presence, m.Inventory = Answered, answer
	if !m.Node.IsLeaving() {
		m.Node.State = answer.State
	}
}

func (e *EpochInventory) summarizeAnswers() (memory epochMemory) {
	for _, member := range e.Members {
		memory.watermark = max(memory.watermark, member.Inventory.Watermark)
		if e.Epoch.IsFinal() && (member.Presence == Answered || member.Presence == Absent) && member.Node.Name != e.Self {
			if memory.finalInventories == nil {
				memory.finalInventories = map[string]MemberInventory{}
			}
			memory.finalInventories[member.Node.Name] = MemberInventory{
				Inventory: member.Inventory.Inventory, ExcusedRuns: member.Inventory.ExcusedRuns,
			}
		}
	}
	return memory
}

// countHeldCopies returns cluster.HeldCopyCount, unless too few machines are left.
func (r *Repairer) countHeldCopies() int {
	machines := map[string]bool{}
	for _, node := range r.Control.ListNodes(cluster.RoleRecord) {
		if !node.IsLeaving() && !node.Capacity.IsWitness {
			machines[node.Machine] = true
		}
	}
	return max(min(len(machines), cluster.HeldCopyCount), cluster.WriteCopyCount)
}

// buildQueries returns a query with selectCopies for each epoch, followed by the other selections that this node needs.
// In that order, a journal copy that is dropped meanwhile is among the excused segments.
func (r *Repairer) buildQueries(epochs []*EpochInventory) (queries []inventoryQuery) {
	for _, e := range epochs {
		query := inventoryQuery{epochID: e.getID()}
		if !e.Epoch.HasEndedBy(e.expiryTime) {
			query.Expired = r.Store.GetExpiredRun(e.Camera, e.Epoch.Number)
		}
		if queries = append(queries, query); e.hasStripes {
			queries = append(queries, inventoryQuery{epochID: e.getID(), Selection: selectDataCopies})
		}
		if e.Epoch.Parity != nil {
			queries = append(queries, inventoryQuery{epochID: e.getID(), Selection: selectExcused})
		}
	}
	return queries
}

// joinSelections returns one answer for each epoch of buildQueries.
func joinSelections(queries []inventoryQuery, answers []MemberInventory) (joined []MemberInventory) {
	for index, query := range queries {
		switch query.Selection {
		case selectCopies:
			joined = append(joined, answers[index])
		case selectDataCopies:
			joined[len(joined)-1].DataRuns = answers[index].Runs
		case selectExcused:
			joined[len(joined)-1].ExcusedRuns = answers[index].Runs
		}
	}
	return joined
}

func (r *Repairer) getLocalInventories(epochs []*EpochInventory) []MemberInventory {
	queries := r.buildQueries(epochs)
	return joinSelections(queries, r.listLocalInventories(queries))
}

// queryMembers asks all members in parallel.
func (r *Repairer) queryMembers(ctx context.Context, epochsByMember map[string][]*EpochInventory) (failures error) {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	failingSince := map[string]time.Time{}
	for name, epochs := range epochsByMember {
		member, found := r.Control.GetNode(name)
		switch {
		case !found || r.isLost(member):
			continue
		case member.DownSince != 0:
			r.markAbsent(name, epochs)
			continue
		}
		calls.Go(func() {
			err := r.queryMember(ctx, member, epochs)
			if err == nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			failures = errors.Join(failures, fmt.Errorf("get the inventory of node %q: %w", name, err))
			// A node that is up and cannot be asked has no copy that this node can rely on.
			failingSince[name] = cmp.Or(r.failingSince[name], time.Now())
			if time.Since(failingSince[name]) < r.getDownTimeout(member) {
				r.markAbsent(name, epochs)
			}
		})
	}
	calls.Wait()
	r.failingSince = failingSince
	return failures
}

func (r *Repairer) queryMember(ctx context.Context, member cluster.Node, epochs []*EpochInventory) error {
	queries := r.buildQueries(epochs)
	answers, err := fetchInventories(ctx, queries, func(ctx context.Context, page []inventoryQuery) ([]MemberInventory, error) {
		// An encoder asks most nodes of the cluster, and this kind of connection takes the least memory and CPU time.
		if r.Control.GetSettings().HasClusterVersion(cluster.FormatVersion3) {
			return getInventories.CallAtTicks(ctx, r.inventoryClient, member.Address, page)
		}
		return getInventories.Call(ctx, r.inventoryClient, member.Address, page)
	})
	if err != nil {
		return err
	}
	for index, answer := range joinSelections(queries, answers) {
		epochs[index].findMember(member.Name).setAnswer(answer)
	}
	return nil
}

func (r *Repairer) markAbsent(name string, epochs []*EpochInventory) {
	for _, e := range epochs {
		member := e.findMember(name)
		member.Presence = AbsentUnknown
		if last, found := r.memory[e.getID()].finalInventories[name]; found {
			member.Presence, member.Inventory = Absent, last
		}
	}
}

// fetchInventories returns the whole answer to each query, from as many pages as that takes.
func fetchInventories(ctx context.Context, queries []inventoryQuery,
	fetchPage func(context.Context, []inventoryQuery) ([]MemberInventory, error)) ([]MemberInventory, error) {
	answers := make([]MemberInventory, len(queries))
	pending := make([]int, len(queries)) // indexes of the incomplete answers
	for index := range pending {
		pending[index] = index
	}
	for len(pending) > 0 {
		page := make([]inventoryQuery, min(len(pending), maxPageEpochs))
		for position := range page {
			page[position] = queries[pending[position]]
			page[position].RunLimit = maxPageRuns / len(page)
		}
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		parts, err := fetchPage(callContext, page)
		cancel()
		if err != nil {
			return nil, err
		}
		if len(parts) != len(page) {
			return nil, fmt.Errorf("the reply has %d answers, expected %d", len(parts), len(page))
		}
		for position, part := range parts {
			index := pending[position]
			part.Runs = append(answers[index].Runs, part.Runs...)
			answers[index] = part
			if part.IsTruncated {
				queries[index].FirstSequence = part.Runs[len(part.Runs)-1].Last + 1
				pending = append(pending, index)
			}
		}
		pending = pending[len(page):]
	}
	return answers, nil
}

// isLost reports whether a node's copies are to be replaced.
func (r *Repairer) isLost(member cluster.Node) bool {
	return member.IsDeclaredDead() || member.DownSince != 0 &&
		r.GetTime().Sub(member.DownSince) >= r.getDownTimeout(member)
}

func (r *Repairer) getDownTimeout(member cluster.Node) time.Duration {
	if member.State == cluster.NodeDraining {
		return max(r.DownTimeout, drainedDownTimeout)
	}
	return r.DownTimeout
}

// announceLosses asks the peers for a round at startup, because this node may have returned with an
// old or empty disk, and again whenever the store loses segments.
func (r *Repairer) announceLosses(ctx context.Context) {
	for {
		r.lossAnnouncedAt.Store(int64(r.GetTime()))
		r.RequestRound()
		r.requestPeerRounds(ctx)
		select {
		case <-r.Store.Losses():
		case <-ctx.Done():
			return
		}
	}
}

func (r *Repairer) requestPeerRounds(ctx context.Context) {
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	client := r.Client.Clone()
	var calls sync.WaitGroup
	for _, peer := range r.Control.ListNodes(cluster.RoleRecord) {
		if peer.Name == r.Name || peer.DownSince != 0 {
			continue
		}
		calls.Go(func() {
			if _, err := requestRound.Call(callContext, client, peer.Address, rpc.Empty{}); err != nil && ctx.Err() == nil {
				r.Logger.Info("cannot ask a peer to compare inventories; its periodic round does", "peer", peer.Name, "error", err)
			}
		})
	}
	calls.Wait()
	client.Close()
	<-callContext.Done() // This limits the rate of announcements.
}
