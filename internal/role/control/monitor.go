package control

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/planner"
)

// stablePeriod is how long record nodes must be healthy, and an epoch open, before nodesets are rebalanced.
const stablePeriod = 10 * time.Second

// nodeHealth is what the leader knows about a node from its heartbeats.
type nodeHealth struct {
	role            cluster.Role
	machine, domain string
	registration    *cluster.Node // nil until this leader has heard from the node
	incarnation     string
	duplicate       duplicateState
	report          cluster.NodeReport
	reportedAt      time.Time
	// heardAt is the arrival of the latest echo: a heartbeat whose predecessor the node saw answered. A node that sends
	// but does not receive cannot learn of its work, so its other heartbeats do not end its silence.
	heardAt time.Time
	// hasEchoed is false until the first echo, and again from a suspicion until the next.
	hasEchoed bool
	echoGap   time.Duration // the longest silence that an echo has ended since listCaptureReports
	// timeoutStart is the earliest time from which its silence counts.
	timeoutStart time.Time
	// hasRestartedTimeout means that a stall of the leader has set timeoutStart since heardAt.
	hasRestartedTimeout bool
	// healthySince is the last time at which the node started, returned or began to stop.
	healthySince time.Time
	// isSuspected is the planner's verdict for a capture node, and the monitor's own for any other.
	isSuspected bool
	// hasDied means that this leader has seen the capture node fall silent.
	hasDied         bool
	wallClockOffset time.Duration
	clockErrorBound time.Duration
	sentTime        clock.Time // of the latest heartbeat, by the node's clock
}

// checkHeartbeatOrder refuses a relayed heartbeat that a later one has overtaken, as after a pause of the relay.
// A backward step of the node's clock costs one heartbeat.
func (h *nodeHealth) checkHeartbeatOrder(heartbeat *controlclient.Heartbeat) *controlclient.Error {
	age := h.sentTime.Sub(heartbeat.Time)
	if h.sentTime = heartbeat.Time; heartbeat.Forwarded && age > relayTimeout {
		return controlclient.ErrUnavailable.WithMessage("the heartbeat is %v older than the previous one", age)
	}
	return nil
}

func (h *nodeHealth) isAlive() bool { return h.registration != nil && !h.isSuspected }

func (h *nodeHealth) isStable() bool {
	return h.isAlive() && time.Since(h.healthySince) >= stablePeriod
}

// monitor is the leader's failure detector. Its state is volatile: heartbeats cause no etcd write.
type monitor struct {
	leaderName, leaderMachine string
	clock                     *clock.Clock
	logger                    *slog.Logger
	// changed is signaled when the controller has a registration or a suspicion to store.
	changed chan struct{}
	// checked is signaled after each check at which the reports are complete.
	checked chan struct{}
	// clockChosen is closed once the leader's clock is the cluster clock.
	clockChosen chan struct{}
	// isDiskSpaceShort is set while the projected video exceeds the admission limit, and willDisksFill while it also
	// exceeds the machines in reserve.
	isDiskSpaceShort, willDisksFill atomic.Bool
	stalledVoters                   atomic.Value // a []string from consensus.Manager.Maintain

	mutex         sync.Mutex
	nodes         map[string]*nodeHealth
	successors    []string        // capture nodes that can take the cameras of one that stops
	hasPlanned    bool            // successors is unknown before
	inactiveNodes map[string]bool // drained or leaving
	// failedUnits has the time at which a capture node of each unit was last heard.
	failedUnits        map[failureUnit]time.Time
	failingRecordNodes map[string]bool
	samplingShare      float64
	slowMachine        string
	medianLateShare    float64
	devices            deviceTotals
	checkedAt          time.Time
	inboundLinks       []*inboundLink
	// sharedDelay is planner.State.ComputeSharedDelay, which extends the timeouts of the other roles.
	sharedDelay time.Duration
	// resumedAt is the time of the election, or the end of the leader's latest stall.
	resumedAt time.Time
	// firstHeartbeatDue is the time from which the silence of a node that was never heard counts.
	firstHeartbeatDue time.Time
	// earlySilences has the start of the timeout of each capture node that was already silent during the election.
	earlySilences map[string]time.Time
	timekeeping   timekeeping
	versionGate   versionGate
	// diskMeasurementStart is when the record nodes were last asked to measure their disks.
	diskMeasurementStart time.Time
}

func newMonitor(leaderName, leaderMachine string, clusterClock *clock.Clock, logger *slog.Logger) *monitor {
	m := &monitor{
		leaderName: leaderName, leaderMachine: leaderMachine, clock: clusterClock, logger: logger,
		changed: make(chan struct{}, 1), checked: make(chan struct{}, 1), clockChosen: make(chan struct{}),
		nodes:         map[string]*nodeHealth{},
		inactiveNodes: map[string]bool{},
		inboundLinks:  newInboundLinks(),
		versionGate:   versionGate{clusterVersion: cluster.MinFormatVersion, refusals: map[string]versionRefusal{}},
		checkedAt:     time.Now(), resumedAt: time.Now(),
	}
	if clusterClock.IsSynchronized() {
		m.chooseClock(0)
	} else {
		m.firstHeartbeatDue = time.Now().Add(coldStartGracePeriod)
	}
	return m
}

// expectNodes notes the states of the stored nodes, and starts the timeouts of those that have not sent a
// heartbeat yet.
func (m *monitor) expectNodes(nodes map[string]cluster.Node) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for name, node := range nodes {
		m.inactiveNodes[name] = node.State != cluster.NodeActive
		if m.nodes[name] == nil {
			m.nodes[name] = &nodeHealth{
				role: node.Role, machine: node.Machine, domain: node.Domain, heardAt: m.firstHeartbeatDue,
				isSuspected: node.DownSince != 0, timeoutStart: cmp.Or(m.earlySilences[name], m.getGracePeriodEnd()),
			}
		}
	}
	concurrency.SendSignal(m.changed)
}

func (m *monitor) getHealth(name string) nodeHealth {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if health := m.nodes[name]; health != nil {
		return *health
	}
	return nodeHealth{}
}

func (m *monitor) listHealth() map[string]nodeHealth {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	copies := make(map[string]nodeHealth, len(m.nodes))
	for name, health := range m.nodes {
		copies[name] = *health
	}
	return copies
}

// listCaptureReports returns the planner's input as of the latest check, which has discounted any stall of the leader.
func (m *monitor) listCaptureReports() (checkedAt time.Time, reports map[string]planner.Report) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reports = map[string]planner.Report{}
	for name, health := range m.nodes {
		if health.role != cluster.RoleCapture {
			continue
		}
		report := planner.Report{
			NodeReport: health.report, ReceivedAt: health.reportedAt, Incarnation: health.incarnation,
			Silence: health.getSilence(m.checkedAt), EchoGap: health.echoGap,
		}
		if health.hasEchoed {
			report.EchoedAt = health.heardAt
		}
		reports[name], health.echoGap = report, 0
	}
	return m.checkedAt, reports
}

// setCaptureConditions adopts the planner's verdicts, and reports whether a node has died or returned.
func (m *monitor) setCaptureConditions(getCondition func(name string) planner.NodeCondition) (isChanged bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.successors, m.hasPlanned = m.successors[:0], true
	for name, health := range m.nodes {
		if health.role != cluster.RoleCapture {
			continue
		}
		condition := getCondition(name)
		if condition.IsDead != health.isSuspected {
			health.isSuspected, health.hasEchoed, isChanged = condition.IsDead, !condition.IsDead, true
			health.hasDied = condition.IsDead
		}
		if condition.TakesCameras {
			m.successors = append(m.successors, name)
		}
	}
	if isChanged {
		m.findFailedUnits()
		m.suspectSilentNodes(m.checkedAt)
	}
	return isChanged
}

func (m *monitor) setSlowMachine(machine string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.slowMachine = machine
}

func (m *monitor) getSamplingShare() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.samplingShare
}

func (m *monitor) recordHeartbeat(heartbeat *controlclient.Heartbeat) controlclient.HeartbeatReply {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	health := m.nodes[heartbeat.Name]
	if health == nil && len(m.nodes) >= controlclient.MaxNodeCount {
		return controlclient.HeartbeatReply{
			Err: controlclient.ErrRefused.WithMessage(
				"the cluster has the limit of %d node names: reuse the name of a removed node", controlclient.MaxNodeCount),
		}
	}
	if err := m.versionGate.checkRegistration(heartbeat.Name, heartbeat.Registration); err != nil {
		return controlclient.HeartbeatReply{Err: err}
	}
	if err := health.checkDuplicate(heartbeat); err != nil {
		return controlclient.HeartbeatReply{Err: err}
	}
	if heartbeat.Registration != nil {
		health = m.registerNode(heartbeat)
	}
	reply := controlclient.HeartbeatReply{IsLeader: heartbeat.Name == m.leaderName}
	reply.NeedsRegistration = health == nil || health.registration == nil || health.incarnation != heartbeat.Incarnation
	if reply.NeedsRegistration {
		return reply
	}
	if err := health.checkHeartbeatOrder(heartbeat); err != nil {
		return controlclient.HeartbeatReply{Err: err}
	}
	m.recordProgress(health, heartbeat)
	m.recordHeartbeatDelay(health, heartbeat)
	reply.Time = m.recordClockSample(health, heartbeat)
	if health.role == cluster.RoleCapture {
		reply.SamplingShare, reply.SlowMachine = m.samplingShare, m.slowMachine
		reply.IsDiskSpaceShort, reply.MedianLateShare = m.isDiskSpaceShort.Load(), m.medianLateShare
		reply.Devices = m.devices.buildReply(heartbeat.Report.Capture)
		reply.HasSuccessor = !m.hasPlanned ||
			slices.ContainsFunc(m.successors, func(name string) bool { return name != heartbeat.Name })
	}
	if health.role == cluster.RoleRecord {
		reply.IsDiskSpaceShort = m.willDisksFill.Load()
	}
	reply.MeasureDisks = health.role == cluster.RoleRecord &&
		time.Since(m.diskMeasurementStart) < diskMeasurementRequestPeriod
	return reply
}

func (m *monitor) recordProgress(health *nodeHealth, heartbeat *controlclient.Heartbeat) {
	now := time.Now()
	if health.report.Stopping != heartbeat.Report.Stopping {
		health.healthySince = now
	}
	health.report, health.reportedAt = heartbeat.Report, now
	if heartbeat.IsRetry {
		return
	}
	if health.isSuspected && health.role != cluster.RoleCapture {
		health.isSuspected, health.healthySince = false, now
		concurrency.SendSignal(m.changed)
	}
	if !m.hasStalled(now) {
		health.echoGap = max(health.echoGap, health.getSilence(now))
	}
	health.heardAt, health.hasEchoed, health.hasRestartedTimeout = now, true, false
}

func (m *monitor) registerNode(heartbeat *controlclient.Heartbeat) *nodeHealth {
	health, registration := m.nodes[heartbeat.Name], heartbeat.Registration
	if health == nil || health.incarnation != heartbeat.Incarnation {
		now := time.Now()
		health = &nodeHealth{
			incarnation: heartbeat.Incarnation, heardAt: now, healthySince: now, isSuspected: health != nil &&
				health.isSuspected,
			timeoutStart: m.getGracePeriodEnd(), duplicate: cmp.Or(health, &nodeHealth{}).duplicate,
		}
		m.nodes[heartbeat.Name] = health
	}
	if health.registration == nil || *health.registration != *registration {
		health.registration, health.role, health.machine = registration, registration.Role, registration.Machine
		health.domain = registration.Domain
		concurrency.SendSignal(m.changed)
	}
	return health
}

// checkNodes runs once per tickInterval.
func (m *monitor) checkNodes() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.hasStalled(now) {
		m.discountStall(now)
	}
	m.checkedAt = now
	m.discountCongestion(now)
	m.suspectSilentNodes(now)
	m.steerClock(now)
	if now.Before(m.getGracePeriodEnd()) {
		return // The reports are incomplete.
	}
	m.samplingShare = m.computeSamplingShare()
	concurrency.SendSignal(m.checked)
}

func (m *monitor) computeSamplingShare() float64 {
	laneCounts, capacities := map[cluster.Priority]int{}, map[bool]float64{} // by whether the node is inactive
	for name, health := range m.nodes {
		if report := health.report.Analysis; report != nil && health.isAlive() {
			for priority, count := range report.LaneCounts {
				laneCounts[priority] += count
			}
		}
		if report := health.report.Detect; report != nil && health.isAlive() && !health.report.Stopping {
			capacities[m.inactiveNodes[name]] += report.CapacityFramesPerSecond
		}
	}
	// Draining nodes serve while no active one works.
	return cluster.ComputeSamplingShare(laneCounts, cmp.Or(capacities[false], capacities[true]))
}

func (m *monitor) isStalledVoter(name string) bool {
	stalledVoters, _ := m.stalledVoters.Load().([]string)
	return slices.Contains(stalledVoters, name)
}
