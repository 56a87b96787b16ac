package control

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	// retryTimeout is how long heartbeats count although their replies are lost.
	retryTimeout = 100 * time.Millisecond
	// handoverDelay lets every node of a cluster-wide shutdown report it. Otherwise the last to report
	// would get all cameras.
	handoverDelay = 500 * time.Millisecond
)

// nodeHealth is what the leader knows about a node from its heartbeats.
type nodeHealth struct {
	role         cluster.Role
	machine      string
	registration *cluster.Node // nil until this leader has heard from the node
	incarnation  string
	registeredAt time.Time
	report       cluster.NodeReport
	heardAt      time.Time
	// timeoutStart is the earliest time from which its silence counts.
	timeoutStart time.Time
	// hasRestartedTimeout means that a stall of the leader has set timeoutStart since heardAt.
	hasRestartedTimeout bool
	// healthySince is the last time at which the node started, returned or had a problem.
	healthySince       time.Time
	isSuspected        bool
	isHandingOver      bool // it has been stopping for handoverDelay
	laggingReportCount int  // of consecutive heartbeats
	retryingSince      time.Time
	wallClockOffset    time.Duration
	clockErrorBound    time.Duration
	queueingDelay      time.Duration // of its heartbeats, smoothed

	links        [len(links)]linkHealth
	reachability reachabilityHealth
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
	// changed is signaled when the controller has something to store or cameras to move.
	changed chan struct{}
	// clockChosen is closed once the leader's clock is the cluster clock.
	clockChosen chan struct{}

	mutex         sync.Mutex
	nodes         map[string]*nodeHealth
	candidates    []cluster.Node  // capture nodes that take new cameras
	inactiveNodes map[string]bool // drained or leaving
	samplingShare float64
	checkedAt     time.Time
	// lastCaptureReturn is when a capture node that was down last came back.
	lastCaptureReturn clock.Time
	// resumedAt is the time of the election, or the end of the leader's latest stall.
	resumedAt time.Time
	// allLateAt is the last time at which every capture machine was late.
	allLateAt time.Time
	// firstHeartbeatDue is the time from which the silence of a node that was never heard counts.
	firstHeartbeatDue time.Time
	timekeeping       timekeeping
	// diskMeasurementStart is when the record nodes were last asked to measure their disks.
	diskMeasurementStart time.Time
}

func newMonitor(leaderName, leaderMachine string, clusterClock *clock.Clock, logger *slog.Logger) *monitor {
	m := &monitor{
		leaderName: leaderName, leaderMachine: leaderMachine, clock: clusterClock, logger: logger,
		changed: make(chan struct{}, 1), clockChosen: make(chan struct{}), nodes: map[string]*nodeHealth{},
		inactiveNodes: map[string]bool{},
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
				role: node.Role, machine: node.Machine, heardAt: m.firstHeartbeatDue, isSuspected: node.DownSince != 0,
				timeoutStart: m.getGracePeriodEnd(),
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

func (m *monitor) setCandidates(candidates []cluster.Node) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.candidates = candidates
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
	if heartbeat.Registration != nil {
		health = m.registerNode(heartbeat)
	}
	reply := controlclient.HeartbeatReply{IsLeader: heartbeat.Name == m.leaderName}
	reply.NeedsRegistration = health == nil || health.incarnation != heartbeat.Incarnation
	if reply.NeedsRegistration {
		return reply
	}
	m.recordProgress(health, heartbeat)
	health.recordQueueingDelay(heartbeat, m.clock.Now())
	reply.Time = m.recordClockSample(health, heartbeat)
	if health.role == cluster.RoleCapture {
		reply.SamplingShare = m.samplingShare
		reply.HasSuccessor = slices.ContainsFunc(m.candidates, func(node cluster.Node) bool {
			return node.Name != heartbeat.Name
		})
	}
	reply.MeasureDisks = health.role == cluster.RoleRecord &&
		time.Since(m.diskMeasurementStart) < diskMeasurementRequestPeriod
	return reply
}

func (m *monitor) recordProgress(health *nodeHealth, heartbeat *controlclient.Heartbeat) {
	now := time.Now()
	if !heartbeat.IsRetry {
		health.retryingSince = time.Time{}
	} else if health.retryingSince.IsZero() {
		health.retryingSince = now
	}
	// A node that sends but does not receive cannot learn of its cameras, so it counts as silent.
	if heartbeat.IsRetry && (health.isSuspected || now.Sub(health.retryingSince) > retryTimeout) {
		return
	}
	if health.isSuspected && health.role == cluster.RoleCapture {
		m.lastCaptureReturn = m.clock.Now()
	}
	if health.isSuspected || health.report.Stopping != heartbeat.Report.Stopping {
		health.isSuspected, health.isHandingOver, health.healthySince = false, false, now
		concurrency.SendSignal(m.changed)
	}
	if report := heartbeat.Report.Capture; report != nil && len(report.OverdueStandbyCameras) > 0 &&
		report.UnacknowledgedCount == 0 {
		concurrency.SendSignal(m.changed)
	}
	health.report, health.heardAt, health.hasRestartedTimeout = heartbeat.Report, now, false
	if !health.mayNeedRelief() {
		health.laggingReportCount = 0
	} else if health.laggingReportCount++; health.laggingReportCount >= minLaggingReportCount &&
		health.laggingReportCount <= maxSignaledReportCount {
		concurrency.SendSignal(m.changed)
	}
}

func (m *monitor) getLastCaptureReturn() clock.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.lastCaptureReturn
}

func (m *monitor) registerNode(heartbeat *controlclient.Heartbeat) *nodeHealth {
	health, registration := m.nodes[heartbeat.Name], heartbeat.Registration
	if health == nil || health.incarnation != heartbeat.Incarnation {
		now := time.Now()
		health = &nodeHealth{
			incarnation: heartbeat.Incarnation, heardAt: now, healthySince: now, isSuspected: health != nil &&
				health.isSuspected,
			registeredAt: now, timeoutStart: m.getGracePeriodEnd(),
		}
		m.nodes[heartbeat.Name] = health
	}
	if health.registration == nil || !health.registration.HasRegistration(*registration) {
		health.registration, health.role, health.machine = registration, registration.Role, registration.Machine
		concurrency.SendSignal(m.changed)
	}
	return health
}

// checkNodes runs once per tickInterval, and returns the reachability checks that are due.
func (m *monitor) checkNodes() []reachabilityCheck {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.hasStalled(now) {
		m.discountStall(now)
	}
	m.checkedAt = now
	m.suspectSilentNodes(now)
	m.steerClock(now)

	var captures []*nodeHealth
	for _, health := range m.nodes {
		if !health.isAlive() {
			continue
		}
		if health.report.Stopping && !health.isHandingOver && now.Sub(health.healthySince) >= handoverDelay {
			health.isHandingOver = true
			concurrency.SendSignal(m.changed)
		}
		if health.report.Capture != nil && !health.report.Stopping {
			captures = append(captures, health)
		}
	}
	if now.Before(m.getGracePeriodEnd()) {
		return nil // The reports are incomplete.
	}
	m.samplingShare = m.computeSamplingShare()
	for index := range links {
		m.checkLink(now, captures, index)
	}
	return scheduleReachabilityChecks(now, captures)
}

func (m *monitor) computeSamplingShare() float64 {
	laneCounts, detectCapacity := map[cluster.Priority]int{}, 0.0
	for name, health := range m.nodes {
		if report := health.report.Analysis; report != nil && health.isAlive() {
			for priority, count := range report.LaneCounts {
				laneCounts[priority] += count
			}
		}
		if report := health.report.Detect; report != nil && health.isAlive() && !health.report.Stopping &&
			!m.inactiveNodes[name] {
			detectCapacity += report.CapacityFramesPerSecond
		}
	}
	return cluster.ComputeSamplingShare(laneCounts, detectCapacity)
}
