package control

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

const (
	// wallClockTolerance is the difference up to which the wall clocks of two machines agree.
	wallClockTolerance = 250 * time.Millisecond
	// clockChoiceTimeout is how long a cold cluster waits for two machines that agree.
	clockChoiceTimeout = time.Second
	// maxDisputeDuration covers the start of the other machines and of their NTP clients. Clocks that agree on another
	// time only later may have been stepped by a wrong time server.
	maxDisputeDuration = 15 * time.Minute
	// The cluster clock follows the wall clocks by maxSteeringStep per steeringInterval, which is 500 ppm.
	steeringInterval = time.Second
	maxSteeringStep  = 500 * time.Microsecond
	steeringDeadband = 5 * time.Millisecond
	// maxSteeredOffset is the largest lag behind the wall clocks that steering corrects. A larger one is a clock step,
	// which the cluster clock takes only when an admin confirms it.
	maxSteeredOffset = 10 * time.Second
)

// timekeeping is the leader's state for choosing and steering the cluster clock.
type timekeeping struct {
	isChosen bool
	// isMeasured means that monotonic clocks have counted all time since the last commit. Otherwise the clock was
	// chosen from wall clocks, and no node gets it before that step is committed.
	isMeasured bool
	// pendingStep is by how much most wall clocks are ahead, if that exceeds maxSteeredOffset.
	pendingStep    time.Duration
	choiceDeadline time.Time // zero until something needs the clock
	// isRequired means that a command on a control machine waits, so the clock of a single machine must do.
	isRequired bool
	// isDisputed means that no two machines agreed on the chosen clock, and no majority has since. It ends at disputeEnd.
	isDisputed bool
	disputeEnd time.Time
	// earliestChoice follows a stall of the leader, which makes the samples too old by its duration.
	earliestChoice time.Time
	// carriedOffsets has the cluster clock minus the leader's, from each heartbeat of a synchronized node.
	// Delay only lowers an offset, so the highest is the best.
	carriedOffsets []time.Duration
	steeredAt      time.Time
	waitLog        sync.Once
	// storedRecordNodes are those of the control state at the election. They are unknown while isStateLoading.
	isStateLoading    bool
	storedRecordNodes []cluster.Node
}

func (t *timekeeping) postponeChoice(stallStart, stallEnd time.Time) {
	t.earliestChoice = stallEnd.Add(electionGracePeriod)
	if !t.choiceDeadline.IsZero() {
		t.choiceDeadline = stallEnd.Add(min(t.choiceDeadline.Sub(stallStart), clockChoiceTimeout))
	}
}

func (t *timekeeping) setChoiceDeadline() {
	if t.choiceDeadline.IsZero() {
		t.choiceDeadline = time.Now().Add(clockChoiceTimeout)
	}
}

// requireClock lets a control node that no other node has joined yet answer requests.
func (m *monitor) requireClock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.timekeeping.setChoiceDeadline()
	m.timekeeping.isRequired = true
}

// recordClockSample notes a node's wall clock, and returns the cluster time or zero if it is not chosen.
func (m *monitor) recordClockSample(health *nodeHealth, heartbeat *controlclient.Heartbeat) clock.Time {
	difference := heartbeat.Time.Sub(m.clock.Now())
	health.wallClockOffset, health.clockErrorBound = difference+heartbeat.WallClockOffset, heartbeat.ClockErrorBound
	if !m.timekeeping.isChosen && heartbeat.Name != m.leaderName {
		m.timekeeping.setChoiceDeadline()
		if heartbeat.Synchronized {
			m.timekeeping.carriedOffsets = append(m.timekeeping.carriedOffsets, difference)
		}
		// A retry may have waited for a connection since it was timed. The next heartbeat follows in 50 ms.
		if heartbeat.Synchronized && !heartbeat.IsRetry || len(m.timekeeping.carriedOffsets) == 0 {
			m.tryChooseClock(time.Now())
		}
	}
	if !m.timekeeping.isMeasured {
		return 0
	}
	return m.clock.Now()
}

// tryChooseClock prefers the clock that synchronized nodes carry over a restart of every control node,
// then the wall clock of two machines, and after the deadline the median.
func (m *monitor) tryChooseClock(now time.Time) {
	state := &m.timekeeping
	if m.hasStalled(now) || now.Before(state.earliestChoice) {
		return
	}
	offsets := m.listWallClockOffsets()
	switch offset, found := findAgreement(offsets); {
	case len(state.carriedOffsets) > 0:
		m.chooseClock(slices.Max(state.carriedOffsets))
	case state.isStateLoading, now.Before(m.firstHeartbeatDue) && m.awaitsRecordNode():
	case found:
		m.chooseWallClock(m.limitToStoredVideo(offset))
	case len(offsets) == 1 && !state.isRequired && len(m.listRemoteRecordNodes()) > 0:
		// A clock that is ahead cannot be corrected, and no video can be stored until another machine runs.
		state.waitLog.Do(func() {
			m.logger.Warn("no other machine runs, so this one's clock is unverified and it answers no request: start " +
				"another, or run `faircam backup` here to accept its clock")
		})
	case now.After(state.choiceDeadline): // of two, the earlier, because a forward step can correct it
		state.isDisputed = len(offsets) > 1 || len(m.listRemoteRecordNodes()) > 0
		state.disputeEnd = now.Add(maxDisputeDuration)
		m.chooseWallClock(m.limitToStoredVideo(offsets[(len(offsets)-1)/2]))
	}
}

// awaitsRecordNode reports whether the cluster has record nodes and none has reported its newest video. One on another
// machine is required if there is any, because it also brings a second clock.
func (m *monitor) awaitsRecordNode() bool {
	awaited := m.listRemoteRecordNodes()
	if len(awaited) == 0 {
		awaited = m.timekeeping.storedRecordNodes
	}
	return len(awaited) > 0 && !slices.ContainsFunc(awaited, func(node cluster.Node) bool {
		return m.nodes[node.Name] != nil && m.nodes[node.Name].report.Record != nil
	})
}

func (m *monitor) listRemoteRecordNodes() []cluster.Node {
	return slices.DeleteFunc(slices.Clone(m.timekeeping.storedRecordNodes), func(node cluster.Node) bool {
		return node.Machine == m.leaderMachine
	})
}

// limitToStoredVideo raises a correction that would set the clock before the newest video of a record node.
func (m *monitor) limitToStoredVideo(correction time.Duration) time.Duration {
	for _, health := range m.nodes {
		if report := health.report.Record; report != nil {
			correction = max(correction, report.NewestVideo.Sub(m.clock.Now()))
		}
	}
	return correction
}

// chooseClock adopts a clock that has run since the last commit.
func (m *monitor) chooseClock(correction time.Duration) {
	m.timekeeping.isMeasured = true
	m.chooseWallClock(correction)
}

func (m *monitor) chooseWallClock(correction time.Duration) {
	m.adjustClock(correction)
	m.timekeeping.isChosen = true
	close(m.clockChosen)
}

// publishClock lets the nodes have the clock. The leader calls it after its first commit.
func (m *monitor) publishClock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.timekeeping.isMeasured = true
	m.adjustClock(0)
}

func (m *monitor) isClockMeasured() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.timekeeping.isMeasured
}

func (m *monitor) getPendingClockStep() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.timekeeping.pendingStep
}

// getCorrectingStep returns the pending step if it corrects a disputed choice to the offset of findAgreement, and
// otherwise zero. It needs no confirmation, since those machines would have won the choice had they started earlier.
func (m *monitor) getCorrectingStep() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.timekeeping.isDisputed || time.Now().After(m.timekeeping.disputeEnd) {
		return 0
	}
	agreed, found := findAgreement(m.listWallClockOffsets())
	if !found || (agreed-m.timekeeping.pendingStep).Abs() > wallClockTolerance {
		return 0
	}
	return m.timekeeping.pendingStep
}

// raiseClock steps the clock forward to floor, if it is earlier.
func (m *monitor) raiseClock(floor clock.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if step := floor.Sub(m.clock.Now()); step > 0 {
		m.adjustClock(step)
		m.timekeeping.pendingStep = 0
	}
}

func (m *monitor) adjustClock(correction time.Duration) {
	if m.timekeeping.isMeasured {
		m.clock.Adjust(correction, 0)
	} else { // The clock stays unsynchronized, so that no later leader takes it for a measured one.
		m.clock.AssumeWallOffset(m.clock.GetWallOffset() - correction)
	}
	for _, health := range m.nodes {
		health.wallClockOffset -= correction
	}
}

// listWallClockOffsets returns each live machine's wall clock minus the leader's clock, ascending.
func (m *monitor) listWallClockOffsets() []time.Duration {
	offsets := map[string]time.Duration{}
	for _, health := range m.nodes {
		if health.isAlive() {
			offsets[health.machine] = health.wallClockOffset
		}
	}
	offsets[m.leaderMachine] = m.clock.GetWallOffset()
	return slices.Sorted(maps.Values(offsets))
}

// findAgreement returns the offset that the most machines share, at least two, which one wrong clock cannot produce.
// Network delay only lowers an offset, so it is the highest of theirs. Of two equal groups, the earlier wins.
func findAgreement(offsets []time.Duration) (agreed time.Duration, found bool) {
	largestCount := 1
	for index, offset := range offsets {
		if first, _ := slices.BinarySearch(offsets, offset-wallClockTolerance); index-first+1 > largestCount {
			agreed, largestCount = offset, index-first+1
		}
	}
	return agreed, largestCount > 1
}

func (m *monitor) setStoredNodes(nodes map[string]cluster.Node) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.timekeeping.storedRecordNodes = placement.NewTopology(nodes).ListSnapshotHolders()
	m.timekeeping.isStateLoading = false
}

// steerClock moves the cluster clock toward the wall clocks, by as much as a strict majority of the
// machines agrees on. It never steps.
func (m *monitor) steerClock(now time.Time) {
	state := &m.timekeeping
	if !state.isChosen {
		if !state.choiceDeadline.IsZero() && now.After(state.choiceDeadline) {
			m.tryChooseClock(now)
		}
		return
	}
	if !state.isMeasured || now.Sub(state.steeredAt) < steeringInterval ||
		now.Before(m.getGracePeriodEnd().Add(steeringInterval)) {
		return
	}
	state.steeredAt = now
	offsets := m.listWallClockOffsets()
	// An isolated leader must not follow its own wall clock.
	machines := map[string]bool{m.leaderMachine: true}
	for _, health := range m.nodes {
		machines[health.machine] = true
	}
	if len(offsets) == 1 && len(machines) > 1 {
		return
	}
	lower, upper := offsets[(len(offsets)-1)/2], offsets[len(offsets)/2]
	state.pendingStep = 0
	if max(lower.Abs(), upper.Abs()) <= maxSteeredOffset {
		state.isDisputed = false
	}
	switch {
	case lower > maxSteeredOffset:
		state.pendingStep = lower
	case lower > steeringDeadband:
		m.adjustClock(maxSteeringStep)
	case upper < -steeringDeadband:
		m.adjustClock(-maxSteeringStep)
	}
}
