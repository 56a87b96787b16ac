package parity

import (
	"bytes"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
)

var (
	seedCount = flag.Uint64("parity-seeds", 60, "number of seeds of TestSimulation")
	firstSeed = flag.Uint64("parity-first-seed", 0, "first seed of TestSimulation")
)

const (
	cameraCount, faultSeconds, maxSettleSeconds = 8, 45, 120
	window, retention                           = 3 * time.Second, 18 * time.Second
	maxMutationSeedCount                        = 1500
	stepsPerSecond                              = 900
)

// mutation breaks one rule of the I/O around the package, or falsifies an input of its decisions.
type mutation string

const (
	dropAfterBothRows                  mutation = "drop_after_both_rows"
	dropAfterOneRow                    mutation = "drop_after_one_row"
	rowConfirmedBeforeFsync            mutation = "row_confirmed_before_fsync"
	noDomainLimit                      mutation = "no_domain_limit"
	machinesOnlyWithoutDeclaration     mutation = "machines_only_without_declaration"
	oldJournalCopyDeleted              mutation = "old_journal_copy_deleted"
	journalCopyDeletedOnFullDisk       mutation = "journal_copy_deleted_on_full_disk"
	destinationOutsideNodeset          mutation = "destination_outside_nodeset"
	tailOmitsCodedSegments             mutation = "tail_omits_coded_segments"
	fenceIgnored                       mutation = "fence_ignored"
	expiryBySegment                    mutation = "expiry_by_segment"
	stripeSpansWindows                 mutation = "stripe_spans_windows"
	reclaimIgnoresHolds                mutation = "reclaim_ignores_holds"
	reclaimTimeReadAfterAudit          mutation = "reclaim_time_read_after_audit"
	reclaimIgnoresWithdrawnStripes     mutation = "reclaim_ignores_withdrawn_stripes"
	unrecoverableStripeDelaysReclaim   mutation = "unrecoverable_stripe_delays_reclaim"
	heldVideoHasTwoCopies              mutation = "held_video_has_two_copies"
	overlappingRounds                  mutation = "overlapping_rounds"
	receiverKeepsCleanReport           mutation = "receiver_keeps_clean_report"
	noWithdrawal                       mutation = "no_withdrawal"
	withdrawalNotAnnounced             mutation = "withdrawal_not_announced"
	decommissionAsksOnlyTheLeavingNode mutation = "decommission_asks_only_the_leaving_node"
)

// slowDrop is no fault. It stalls each round between its verdict and its drop, as overlappingRounds does to expose its own.
const slowDrop mutation = "slow_drop"

// firstFailingSeeds says where the search for a failure starts, so that it is short while the simulation is unchanged.
var firstFailingSeeds = map[mutation]uint64{
	dropAfterBothRows: 1717, dropAfterOneRow: 13, rowConfirmedBeforeFsync: 4, noDomainLimit: 1, machinesOnlyWithoutDeclaration: 1,
	oldJournalCopyDeleted: 0, journalCopyDeletedOnFullDisk: 40, destinationOutsideNodeset: 2, tailOmitsCodedSegments: 14,
	fenceIgnored: 3, expiryBySegment: 0, stripeSpansWindows: 0, reclaimIgnoresHolds: 11, reclaimTimeReadAfterAudit: 113,
	reclaimIgnoresWithdrawnStripes: 36, unrecoverableStripeDelaysReclaim: 2521, heldVideoHasTwoCopies: 0, noWithdrawal: 79,
	withdrawalNotAnnounced: 168, decommissionAsksOnlyTheLeavingNode: 94, overlappingRounds: 861, receiverKeepsCleanReport: 3660,
}

// simulation is a cluster whose tasks interleave at every message, in an order that the seed decides.
type simulation struct {
	random   *rand.Rand
	mutation mutation
	oracle   *oracle
	failure  string
	counts   map[string]int

	step     int
	now      clock.Time
	tasks    []*task
	isEnding bool

	nodes                    []*simulatedNode
	allNodes                 []int
	hasNamedDomains          bool
	columnCount, groupOffset int
	messageLossPercent       int

	control          view
	controlDownUntil int
	reports          []report
	// announcedStep is when a node last started, lost copies or withdrew a stripe.
	announcedStep int

	segments       []*trackedSegment
	segmentIndexes [][]int // by epoch, then by sequence - 1
	currentEpochs  [cameraCount]uint32
	isWriterDead   map[uint32]bool
}

func (s *simulation) has(m mutation) bool { return s.mutation == m }

func (s *simulation) fail(format string, arguments ...any) {
	if s.failure == "" {
		s.failure = fmt.Sprintf("step %d, second %d: ", s.step, s.now/1e9) + fmt.Sprintf(format, arguments...)
	}
}

func (s *simulation) findSegment(entry *Entry) int {
	return s.segmentIndexes[entry.Epoch][entry.Sequence-1]
}

// task is a coroutine. node is nil for one that runs on no record node.
type task struct {
	*simulation
	node                             *simulatedNode
	incarnation, startStep, wakeStep int
	resume                           func() (struct{}, bool)
	stop                             func()
	suspend                          func(struct{}) bool
}

// errTaskStopped unwinds a task whose node has crashed.
var errTaskStopped = fmt.Errorf("the task is stopped")

func (s *simulation) startTask(node *simulatedNode, run func(*task)) {
	t := &task{simulation: s, node: node}
	if node != nil {
		t.incarnation = node.incarnation
	}
	t.resume, t.stop = iter.Pull(func(suspend func(struct{}) bool) {
		defer func() {
			if reason := recover(); reason != nil && reason != any(errTaskStopped) {
				panic(reason)
			}
		}()
		t.suspend, t.startStep = suspend, s.step
		run(t)
	})
	s.tasks = append(s.tasks, t)
}

// yield lets other tasks run, and rarely stalls for seconds.
func (t *task) yield() {
	if !t.isEnding && t.random.IntN(300) == 0 {
		t.wakeStep = t.step + t.random.IntN(8*stepsPerSecond)
	}
	if !t.suspend(struct{}{}) {
		panic(errTaskStopped)
	}
}

func (t *task) sleep() {
	t.wakeStep = t.step + stepsPerSecond/2
	t.yield()
}

// call delivers a request and its reply, of which either can be late or lost.
func (t *task) call(isReachable func() bool, handle func()) bool {
	t.yield()
	if !isReachable() || t.random.IntN(100) < t.messageLossPercent {
		return false
	}
	handle()
	t.yield()
	return t.random.IntN(100) >= t.messageLossPercent
}

func (t *task) getPartition() int {
	if t.node == nil {
		return 0
	}
	return t.node.partition
}

func (t *task) callNode(index int, handle func(*simulatedNode)) bool {
	peer := t.nodes[index]
	if peer == t.node {
		handle(peer)
		return true
	}
	return t.call(func() bool { return t.isRunning(peer) && peer.partition == t.getPartition() }, func() { handle(peer) })
}

func (t *task) callControl(handle func()) bool {
	return t.call(func() bool { return t.step >= t.controlDownUntil && t.getPartition() == 0 }, handle)
}

func (s *simulation) isRunning(n *simulatedNode) bool { return !n.isDead && s.step >= n.downUntil }

func newSimulation(seed uint64, m mutation) *simulation {
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), mutation: m, counts: map[string]int{}, isWriterDead: map[uint32]bool{},
		now: clock.Time(retention), step: 1,
	}
	shape := [][3]int{{6, 0, 3}, {9, 3, 4}, {12, 6, 5}}[seed%3] // machines, named failure domains, columns
	s.hasNamedDomains, s.columnCount, s.reports = shape[1] > 0, shape[2], make([]report, shape[0])
	for index := range shape[0] {
		n := &simulatedNode{index: index, name: fmt.Sprintf("record-%02d", index), spareBytes: unlimitedBytes, isFenced: map[uint32]bool{}}
		if n.domain = n.name; s.hasNamedDomains {
			n.domain = fmt.Sprint("rack-", index%shape[1])
		}
		n.eraseDisks()
		s.nodes, s.allNodes, s.control.states = append(s.nodes, n), append(s.allNodes, index), append(s.control.states, stateActive)
	}
	s.oracle = newOracle(s)
	s.maintainControl()
	for camera := range cameraCount {
		s.startWriter(camera)
	}
	return s
}

// runSecond starts each node's periodic tasks, and runs random ones for a second. It injects one of faults at any step.
func (s *simulation) runSecond(faults []func()) {
	s.now = s.now.Add(time.Second)
	if s.step >= s.controlDownUntil {
		s.maintainControl()
		s.startTask(nil, (*task).runReclaimAudit)
	}
	for _, n := range s.nodes {
		if s.isRunning(n) && s.step >= n.nextRoundStep && s.random.IntN(3) > 0 {
			s.startTask(n, (*task).runRepairRound)
		}
		if s.isRunning(n) {
			s.startTask(n, (*task).runEncoder)
		}
	}
	for range stepsPerSecond {
		if s.step++; len(faults) > 0 && s.random.IntN(stepsPerSecond) == 0 {
			faults[s.random.IntN(len(faults))]()
			s.oracle.checkClaims()
		}
		s.runRandomTask()
	}
	if s.oracle.isDue {
		s.oracle.checkClaims()
	}
}

func (s *simulation) runRandomTask() {
	offset := s.random.IntN(len(s.tasks) + 1)
	for position := range s.tasks {
		index := (offset + position) % len(s.tasks)
		t := s.tasks[index]
		if isStopped := t.node != nil && t.node.incarnation != t.incarnation; isStopped {
			t.stop()
		} else if s.step < t.wakeStep || t.node != nil && !s.isRunning(t.node) {
			continue
		}
		if _, isAlive := t.resume(); !isAlive {
			s.tasks = slices.Delete(s.tasks, index, index+1)
		}
		return
	}
}

// runSimulation returns the first violation, or "".
func runSimulation(seed uint64, m mutation) (failure string, counts map[string]int) {
	s := newSimulation(seed, m)
	defer func() {
		for _, t := range s.tasks {
			t.stop()
		}
	}()
	// A subset of the faults reaches states that all of them together disturb too early.
	faults := slices.DeleteFunc(s.listFaults(), func(func()) bool { return s.random.IntN(2) == 0 })
	for second := 0; second < faultSeconds && s.failure == ""; second++ {
		if second%15 < 11 {
			s.runSecond(faults)
		} else {
			s.endFaults()
			s.runSecond(nil)
		}
	}
	s.endFaults()
	s.isEnding = true
	s.checkSettledCluster()
	return s.failure, s.counts
}

// checkSettledCluster requires a healthy status, then rebuilds every coded segment, and then requires that the journals
// empty and that everything unheld is reclaimed.
func (s *simulation) checkSettledCluster() {
	runUntil := func(description string, isDone func() bool) {
		for second := 0; !isDone() && s.failure == ""; second++ {
			if s.runSecond(nil); second == maxSettleSeconds {
				s.fail("no progress without faults: %s", description)
			}
		}
	}
	endStep, endTime := s.step, s.now
	runUntil("the status is not healthy", func() bool { return s.oracle.healthyStep > endStep })
	isRead := false
	s.startTask(s.nodes[slices.IndexFunc(s.allNodes, s.isUsable)], func(t *task) {
		t.rebuildCodedSegments()
		isRead = true
	})
	runUntil("reads do not end", func() bool { return isRead })
	runUntil("unheld video or a row remains after its reclaim time", func() bool {
		return s.control.reclaimTime > endTime && !slices.ContainsFunc(s.nodes, func(n *simulatedNode) bool {
			return len(n.rows)+len(n.journal) > 0 || slices.ContainsFunc(listIndexes(n.data), func(index int) bool {
				return !s.control.isHeld(&s.segments[index].Entry)
			})
		})
	})
}

// rebuildCodedSegments decodes every segment from each row, because the oracle only counts shards.
func (t *task) rebuildCodedSegments() {
	for _, n := range t.nodes {
		for _, id := range n.listRowIDs() {
			manifest := n.rows[id].manifest
			for _, entry := range slices.Concat(manifest.Entries...) {
				tracked := t.segments[t.findSegment(&entry)]
				_, selected, _ := manifest.Locate(entry.getEpochID(), entry.Sequence)
				body, err := manifest.RebuildSegment(entry.getEpochID(), entry.Sequence, Source{
					GetBody: func(other *Entry) (body []byte) {
						for _, holder := range t.nodes {
							if body == nil {
								body = t.readCopy(holder, t.findSegment(other))
							}
						}
						return body
					},
					GetRow: func(row int) []byte {
						if row != id.Row {
							return nil
						}
						return n.rows[id].body[selected.Offset:][:selected.Size]
					},
				})
				if isClaimed := t.reports[n.index].tolerances[manifest] != Degraded && manifest.WindowEnd > t.control.reclaimTime; err == nil &&
					!bytes.Equal(body, tracked.body) || err != nil && isClaimed {
					t.fail("segment %d is not rebuilt from row %d: %v", t.findSegment(&entry), id.Row, err)
				}
			}
		}
	}
}

func TestSimulation(t *testing.T) {
	skipUnderRaceDetector(t)
	totals := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		failure, counts := runSimulation(seed, "")
		require.Empty(t, failure, "seed %d", seed)
		for name, count := range counts {
			totals[name] += count
		}
	}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%s: %d", name, totals[name])
	}
	for _, name := range []string{
		"dropped journal copies", "rebuilt segments", "moved or rebuilt rows", "takeovers", "decommissions", "withdrawn stripes",
		"reclaims delayed by holds", "writes refused by a full disk", "copies dropped for a tolerance of machines only",
	} {
		require.True(t, totals[name] > 0 || *seedCount < 60, "no seed has reached: %s", name)
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	_, expected := runSimulation(1, "")
	_, actual := runSimulation(1, "")
	require.Equal(t, expected, actual)
}

func TestOracleCatchesEachMutation(t *testing.T) {
	skipUnderRaceDetector(t)
	for m, firstSeed := range firstFailingSeeds {
		t.Run(string(m), func(t *testing.T) {
			t.Parallel()
			for seed := firstSeed; seed < firstSeed+maxMutationSeedCount; seed++ {
				if failure, _ := runSimulation(seed, m); failure != "" {
					t.Logf("seed %d: %s", seed, failure)
					failure, _ = runSimulation(seed, map[mutation]mutation{overlappingRounds: slowDrop}[m])
					require.Empty(t, failure, "seed %d fails without the mutation", seed)
					return
				}
			}
			t.Error("no seed fails")
		})
	}
}

func skipUnderRaceDetector(t *testing.T) {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the simulation runs one goroutine at a time, and `make test` runs it again without -race")
	}
}
