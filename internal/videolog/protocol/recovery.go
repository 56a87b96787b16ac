package protocol

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// lastMemberTimeout is how long a recovery whose result depends on the last member waits for it.
	lastMemberTimeout = 750 * time.Millisecond
	// roundInterval is how often an undecided recovery asks all fenced members again.
	roundInterval = 2 * time.Second
)

// recovery finds the seal of an epoch whose writer has failed or may still be running.
//
// It first fences members until the others contain no write quorum. It then asks those members for their
// tails in a round, and uses an answer only if it comes from the incarnation that was fenced. All members that count
// were therefore fenced at the same instant, the start of the round, which proveUnfenced relies on.
type recovery struct {
	*sealer
	reachabilityCheck
	yield   yieldRequest
	members []*recoveryMember
	// quorumAt is when the first round started, and roundAt when the last one did.
	quorumAt, roundAt time.Duration
	roundCount        int
	isRoundStale      bool   // a member has been fenced since the last round started
	tails             []tail // of the round that most recently reached a quorum
	copies            map[uint64]*tailCopy
}

type recoveryMember struct {
	node        string
	incarnation uint64 // the fenced one, or zero
	isFencing   bool
	nextFence   time.Duration
}

func newRecovery(job *sealer) *recovery {
	r := &recovery{sealer: job, copies: map[uint64]*tailCopy{}}
	r.startedAt = job.sender.runtime.GetUptime()
	r.nextQueries, r.pendingQueries = map[string]time.Duration{}, map[string]bool{}
	for _, node := range job.epoch.Nodeset {
		r.members = append(r.members, &recoveryMember{node: node})
	}
	return r
}

func (r *recovery) isRunning() bool { return r.recovery == r && r.proposal == nil && !r.isFinished }

func (r *recovery) tick() {
	r.fenceMembers()
	if r.roundCount == 0 || r.isRoundStale || r.sender.runtime.GetUptime()-r.roundAt >= roundInterval {
		r.startRound()
	}
	r.evaluateTails(true)
}

func (r *recovery) fenceMembers() {
	if r.requestYield() || !r.canComplete() {
		r.queryReachability()
		return
	}
	now := r.sender.runtime.GetUptime()
	present := ListMembers(r.sender.runtime, r.epoch)
	for _, m := range r.members {
		if m.incarnation == 0 && !m.isFencing && now >= m.nextFence && slices.Contains(present, m.node) {
			r.fenceMember(m)
		}
	}
}

func (r *recovery) sendFence(m *recoveryMember, done func(Response)) {
	r.sender.runtime.Call(m.node, Request{Kind: KindFence, Camera: r.camera, Epoch: r.epoch.Number},
		func(response Response) {
			if r.isRunning() {
				done(response)
			}
		})
}

func (r *recovery) fenceMember(m *recoveryMember) {
	m.isFencing = true
	r.sendFence(m, func(response Response) {
		m.isFencing, m.nextFence = false, r.sender.runtime.GetUptime()+retryInterval
		if response.Status != StatusOK {
			return
		}
		m.incarnation, r.isRoundStale = response.Incarnation, true
		r.startRound()
	})
}

// hasQuorum reports whether a writer that nodes have fenced can acknowledge only what they list.
func (r *recovery) hasQuorum(nodes []string) bool {
	missing := slices.DeleteFunc(ListMembers(r.sender.runtime, r.epoch), func(node string) bool {
		return slices.Contains(nodes, node)
	})
	switch {
	case r.epoch.HasWriteQuorum(missing):
		return false
	case len(missing) == 0 || len(nodes) >= cluster.WriteCopyCount:
		return true
	}
	// In a nodeset of WriteCopyCount, proveUnfenced takes one member's answer as proof, so both must be fenced.
	if len(r.epoch.Nodeset) == cluster.WriteCopyCount {
		return false
	}
	// A single member cannot give the tail two copies. It suffices only if just one other member is not
	// declared dead and the successor can record without that one; repair then adds the second copy.
	return len(nodes) == 1 && len(missing) == 1 && r.successor.HasWriteQuorum(r.successor.ListOtherMembers(missing))
}

func (r *recovery) startRound() {
	var fenced []string
	for _, m := range r.members {
		if m.incarnation != 0 {
			fenced = append(fenced, m.node)
		}
	}
	if !r.hasQuorum(fenced) {
		return
	}
	r.isRoundStale, r.roundAt = false, r.sender.runtime.GetUptime()
	r.roundCount++
	if r.roundCount == 1 {
		r.quorumAt = r.roundAt
	}
	var tails []tail
	for _, m := range r.members {
		incarnation := m.incarnation
		if incarnation == 0 {
			continue
		}
		r.sendFence(m, func(response Response) {
			if response.Status != StatusOK || response.Incarnation != incarnation {
				m.incarnation = 0
				return
			}
			startedAt := r.sender.runtime.GetClusterTime().Add(-response.Uptime)
			tails = append(tails, tail{node: m.node, startedAt: startedAt, Response: response})
			if r.hasQuorum(listNodes(tails)) {
				r.tails = tails
				r.evaluateTails(len(tails) == len(r.members))
			}
		})
	}
}

// replicationLevel orders sets of members by the failures that their copies survive.
type replicationLevel int

const (
	levelOneMachine replicationLevel = iota
	levelOneDomain
	levelWriteQuorum
)

func getReplicationLevel(epoch cluster.Epoch, members []string) replicationLevel {
	switch {
	case epoch.HasWriteQuorum(members):
		return levelWriteQuorum
	case len(members) >= cluster.WriteCopyCount:
		return levelOneDomain
	}
	return levelOneMachine
}

// evaluateTails proposes the seal once it is decided and a write quorum has held each of its segments. If the
// members that answer within lastMemberTimeout contain none, their level suffices and repair adds the missing copy.
// It starts copies only if mayCopy is set, because an outstanding answer often shows the second copy.
func (r *recovery) evaluateTails(mayCopy bool) {
	if r.roundCount == 0 || !r.hasQuorum(listNodes(r.tails)) {
		return
	}
	present := ListMembers(r.sender.runtime, r.epoch)
	decision := decideSeal(r.epoch, r.tails, len(r.tails) >= len(present), r.sender.runtime.GetClusterTime())
	isProvisional := decision.seal.ExtendableUntil != 0
	requiredLevel := getReplicationLevel(r.epoch, listNodes(r.tails))
	if isProvisional && r.epoch.Seal != nil {
		return
	}
	if (isProvisional || requiredLevel < getReplicationLevel(r.epoch, present)) &&
		r.sender.runtime.GetUptime()-r.quorumAt < lastMemberTimeout {
		return
	}
	isReplicated := true
	for sequence := decision.tailStart; sequence <= decision.seal.LastSequence; sequence++ {
		// Only a committed segment can lack a holder here, and repair restores its copies.
		if holders := r.listHolders(sequence); len(holders) > 0 && getReplicationLevel(r.epoch, holders) < requiredLevel {
			isReplicated = isReplicated && mayCopy && sequence <= decision.committedSequence
			if mayCopy {
				r.copySegment(sequence, holders, requiredLevel)
			}
		}
	}
	if isReplicated {
		r.proposeSeal(decision.seal)
	}
}

// tailCopy is the progress of giving one segment its second copy.
type tailCopy struct {
	destinations []string // that have confirmed it
	attemptCount int
	pendingCount int
	nextAttempt  time.Duration
}

func (r *recovery) listHolders(sequence uint64) []string {
	var holders []string
	if progress := r.copies[sequence]; progress != nil {
		holders = slices.Clone(progress.destinations)
	}
	for _, t := range r.tails {
		if _, found := t.findHeader(sequence); found && !slices.Contains(holders, t.node) {
			holders = append(holders, t.node)
		}
	}
	return holders
}

// copySegment relays a segment from its holder to a member that raises it to requiredLevel, and tries another
// destination every hedgeDelay.
func (r *recovery) copySegment(sequence uint64, holders []string, requiredLevel replicationLevel) {
	runtime := r.sender.runtime
	if r.copies[sequence] == nil {
		r.copies[sequence] = &tailCopy{}
	}
	progress := r.copies[sequence]
	candidates := slices.DeleteFunc(listNodes(r.tails), func(node string) bool {
		return slices.Contains(holders, node) ||
			getReplicationLevel(r.epoch, append(slices.Clip(holders), node)) < requiredLevel
	})
	if runtime.GetUptime() < progress.nextAttempt || progress.pendingCount >= len(candidates) {
		return
	}
	slices.SortFunc(candidates, func(a, b string) int {
		return slices.Index(r.epoch.Nodeset, a) - slices.Index(r.epoch.Nodeset, b)
	})
	destination := candidates[progress.attemptCount%len(candidates)]
	progress.attemptCount++
	progress.pendingCount++
	progress.nextAttempt = runtime.GetUptime() + hedgeDelay

	onCopied := func(response Response) {
		progress.pendingCount--
		if response.Status == StatusOK && r.isRunning() && !slices.Contains(progress.destinations, destination) {
			progress.destinations = append(progress.destinations, destination)
			r.evaluateTails(false)
		}
	}
	runtime.Call(holders[0], Request{Kind: KindRead, Camera: r.camera, Epoch: r.epoch.Number, Sequence: sequence},
		func(response Response) {
			if response.Status == StatusOK {
				runtime.Call(destination, Request{Kind: KindCopy, Camera: r.camera, Epoch: r.epoch.Number,
					Segment: response.Segment, Provenance: response.Provenance}, onCopied)
				return
			}
			progress.pendingCount--
			if response.Status == StatusNotFound {
				r.discardCopy(holders[0], sequence)
			}
		})
}

// discardCopy forgets a listed copy that cannot be read. Its holder has lost data, so its tail no
// longer proves any absence.
func (r *recovery) discardCopy(node string, sequence uint64) {
	progress := r.copies[sequence]
	progress.destinations = slices.DeleteFunc(progress.destinations, func(name string) bool { return name == node })
	for index := range r.tails {
		if t := &r.tails[index]; t.node == node {
			t.discardHeader(sequence, r.sender.runtime.GetClusterTime())
		}
	}
}
