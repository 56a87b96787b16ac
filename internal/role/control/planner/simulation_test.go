package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/cpupressure"
	"github.com/faircam/faircam/internal/cluster"
)

// This file is a fluid simulation of the data path around the real Plan. Times are in seconds and sizes in Mbit. Every
// camera has a GOP of 1 s, and each segment is one GOP.
const (
	stepDuration      = 0.05
	heartbeatInterval = 0.25
	cameraBuffer      = 2.13 // a camera discards video that it has been unable to send for this long
	redialInterval    = 0.4
	// A camera that allows one session keeps that of a crashed node for halfOpenTimeout.
	halfOpenTimeout = 10.0
	camerasPerSite  = 60
	// A capture node spends these core-seconds on each Mbit that it receives, and on each that it stores.
	receiveCost, encodeCost = 0.00034, 0.00125
	samplesPerSecond        = 10
)

// layout describes the capture nodes of a simulated cluster.
type layout struct {
	name                              string
	nodeCount, cameraCount, slotCount int
	cores, linkMbps                   float64
}

type simulatedCamera struct {
	stored         cluster.Camera
	site           int
	mbps, gopPhase float64
	sessions       []*simulatedSession // those that are connected

	allowsOneSession            bool
	offlineUntil, halfOpenUntil float64
	unreachableFrom             *simulatedNode
	// ownerDelay is how much longer than other nodes the owner needs to reach the camera after offlineUntil.
	ownerDelay float64
	// isFaulty marks a camera that has a fault of its own, and victimSince one whose owner has had one.
	isFaulty    bool
	victimSince float64
	moves       []cluster.Move
	storedAt    []float32 // for each sample of video, or zero
}

type simulatedSegment struct {
	session                   *simulatedSession
	start, end                float64
	finishedAt, remainingSize float64
	acknowledgedAt            float64 // set once it is sent
}

type simulatedSession struct {
	camera *simulatedCamera
	node   *simulatedNode

	isConnected, isRefused, isReleased bool
	dialAt, setUpAt, firstKeyframe     float64
	receivedUntil, segmentStart        float64
	// writesFrom is when the node became the owner, and unassignedAt when it lost its role. Both are zero before.
	writesFrom, unassignedAt float64
	segments                 []*simulatedSegment
	submittedCount           int // of segments, which are in the node's queue or sent
}

type heartbeat struct {
	arrivesAt float64
	isEcho    bool
	report    cluster.NodeReport
}

type simulatedNode struct {
	stored                           cluster.Node
	inboundMbps, outboundMbps, cores float64
	isDown, isDeaf, isStopping       bool
	lacksDetector                    bool
	mutedUntil, startedAt            float64
	// The node cannot reach the sites below cutSiteCount, nor store the cameras of those below blockedSiteCount.
	cutSiteCount, blockedSiteCount int
	isRejected                     bool // by a firewall that refuses its connections to the cameras
	isRejectedByCameras            bool // with isRejected: the cameras accept its connections and close them

	sessions    []*simulatedSession
	queue       []*simulatedSegment
	setupFreeAt float64
	isSaturated bool
	// The node gets no CPU until stalledUntil.
	stalledUntil float64
	cpuWait      time.Duration
	stolenShare  float64
	governor     cpupressure.Governor
	// takeoverDuration is the time from becoming the owner until the previous epoch is sealed.
	takeoverDuration float64

	nextHeartbeat float64
	inFlight      []heartbeat
	report        Report // as the leader has it
	echoedAt      float64
}

type simulation struct {
	layout
	random  *rand.Rand
	now     float64
	nodes   []*simulatedNode
	cameras []*simulatedCamera
	byName  map[string]*simulatedNode
	byID    map[string]*simulatedCamera

	// siteShares has each site's uplink rate divided by the rate of one session of each of its cameras.
	siteShares, siteMbps []float64
	diskLatency          float64
	hasNoisyHeartbeats   bool
	// echoLossShare of a saturated node's heartbeats follow one that timed out, because it read the reply too late.
	echoLossShare float64

	state           *State // nil without a leader
	leaderElectedAt float64
	events          []simulatedEvent
	trialCount      int
}

type simulatedEvent struct {
	at    float64
	apply func()
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
func toTime(seconds float64) time.Time         { return time.Unix(1e9, 0).Add(toDuration(seconds)) }

// newSimulation admits cameras with uneven bitrates. The nodes are in three racks if hasRacks is true.
func newSimulation(l layout, seed uint64, duration, criticalShare float64, hasRacks bool) *simulation {
	siteCount := (l.cameraCount + camerasPerSite - 1) / camerasPerSite
	s := &simulation{
		layout: l, random: rand.New(rand.NewPCG(seed, 24)), diskLatency: 0.06, state: NewState(),
		byName: map[string]*simulatedNode{}, byID: map[string]*simulatedCamera{},
		siteShares: slices.Repeat([]float64{3}, siteCount), siteMbps: make([]float64, siteCount),
	}
	for index := range l.nodeCount {
		name := fmt.Sprint("capture-", index)
		n := &simulatedNode{
			inboundMbps: l.linkMbps, outboundMbps: l.linkMbps, cores: l.cores, startedAt: -1000,
			nextHeartbeat: heartbeatInterval * s.random.Float64(),
			stored: cluster.Node{
				Name: name, Machine: name, Role: cluster.RoleCapture, State: cluster.NodeActive, Capacity: cluster.Capacity{
					Cores: l.cores, NetworkBytesPerSecond: l.linkMbps * 1e6 / 8, SetupSlotCount: l.slotCount,
				},
			},
		}
		if hasRacks {
			n.stored.Domain = fmt.Sprint("rack-", index%3)
		}
		s.nodes, s.byName[name] = append(s.nodes, n), n
		s.state.SetNode(n.stored)
	}
	Plan(s.state, nil, toTime(0))
	for index := range l.cameraCount {
		c := &simulatedCamera{
			site: index / camerasPerSite, gopPhase: s.random.Float64(),
			storedAt: make([]float32, int(duration+2)*samplesPerSecond),
			mbps: []float64{2, 2, 2, 2, 2, 2, 2, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 8, 14}[s.random.IntN(20)] *
				(0.7 + 0.6*s.random.Float64()),
		}
		c.stored = cluster.Camera{
			ID: fmt.Sprint(index), Spec: cluster.CameraSpec{Site: fmt.Sprint(c.site), BitrateMbps: c.mbps, SubURL: "sub",
				Detector: cluster.DetectorSynthetic},
		}
		if s.random.Float64() < criticalShare {
			c.stored.Spec.Priority = cluster.PriorityCritical
		}
		s.cameras, s.byID[c.stored.ID] = append(s.cameras, c), c
		s.siteMbps[c.site] += c.mbps
		s.storeAssignment(c, PlaceCamera(s.state, &c.stored))
	}
	for _, n := range s.nodes {
		for _, session := range n.sessions {
			session.connect(0)
		}
	}
	return s
}

func (s *simulation) schedule(at float64, apply func()) {
	s.events = append(s.events, simulatedEvent{at, apply})
}

func (s *simulation) runUntil(end float64) {
	for step := int(math.Round(s.now/stepDuration)) + 1; s.now < end; step++ {
		s.now = float64(step) * stepDuration
		s.events = slices.DeleteFunc(s.events, func(event simulatedEvent) bool {
			if event.at <= s.now {
				event.apply()
			}
			return event.at <= s.now
		})
		siteDemands := make([]float64, len(s.siteMbps))
		for _, n := range s.nodes {
			n.sessions = slices.DeleteFunc(n.sessions, func(session *simulatedSession) bool {
				s.updateConnection(session)
				siteDemands[session.camera.site] += s.getDemand(session)
				return session.isReleased && len(session.segments) == 0
			})
		}
		for _, n := range s.nodes {
			if !n.isDown && s.now >= n.stalledUntil {
				s.storeVideo(n, s.receiveVideo(n, siteDemands))
			}
			s.measureCPUWait(n)
			s.exchangeHeartbeats(n)
		}
		if step%2 == 0 && s.now > s.leaderElectedAt {
			s.runLeader()
		}
	}
}

// measureCPUWait lets the wait grow with the node's CPU utilization.
func (s *simulation) measureCPUWait(n *simulatedNode) {
	utilization := min(n.computeRequiredCores()/n.cores, 0.95)
	if s.now < n.stalledUntil {
		utilization = 0.98
	}
	n.cpuWait += time.Duration(stepDuration * float64(toDuration(0.0005*utilization/(1-utilization))-n.cpuWait))
}

func (n *simulatedNode) computeRequiredCores() (cores float64) {
	for _, session := range n.sessions {
		cores += session.camera.mbps * (1.25*receiveCost + encodeCost)
	}
	return cores
}

func (s *simulation) runLeader() {
	if s.state == nil {
		s.state = NewState()
		for _, n := range s.nodes {
			s.state.SetNode(n.stored)
		}
		for _, c := range s.cameras {
			s.state.SetCamera(&c.stored)
		}
	}
	reports := map[string]Report{}
	for _, n := range s.nodes {
		n.report.Silence = toDuration(s.now - max(n.echoedAt, s.leaderElectedAt))
		reports[n.stored.Name], n.report.EchoGap = n.report, 0
	}
	for _, change := range Plan(s.state, reports, toTime(s.now)) {
		c := s.byID[change.Camera]
		if change.Move != nil {
			c.stored.LastMove, c.moves = *change.Move, append(c.moves, *change.Move)
			c.moves[len(c.moves)-1].Time = clock.FromStd(toTime(s.now))
		}
		if change.Candidate != "" && change.Candidate != c.stored.Candidate {
			s.trialCount++
		}
		s.storeAssignment(c, change.Assignment)
	}
	for _, n := range s.nodes {
		n.stored.DownSince = 0
		if s.state.GetCondition(n.stored.Name).IsDead {
			n.stored.DownSince = 1
		}
	}
}

// storeAssignment does what the controller and the nodes' views do. A takeover opens its epoch at once.
func (s *simulation) storeAssignment(c *simulatedCamera, assignment Assignment) {
	c.stored.Owner, c.stored.Standby, c.stored.Candidate = assignment.Owner, assignment.Standby, assignment.Candidate
	c.stored.Epochs = []cluster.Epoch{{Owner: assignment.Owner}}
	s.state.SetCamera(&c.stored)
	for _, name := range []string{assignment.Owner, assignment.Standby, assignment.Candidate} {
		if n := s.byName[name]; n != nil && !n.isDown {
			s.openSession(c, n)
		}
	}
}

func (s *simulation) openSession(c *simulatedCamera, n *simulatedNode) {
	if !slices.ContainsFunc(n.sessions, func(other *simulatedSession) bool {
		return other.camera == c && !other.isReleased
	}) {
		dialAt := max(s.now, n.mutedUntil) + 0.06
		n.sessions = append(n.sessions, &simulatedSession{camera: c, node: n, dialAt: dialAt, receivedUntil: dialAt})
	}
}

func (c *simulatedCamera) getNextKeyframe(after float64) float64 {
	return math.Floor(after-c.gopPhase+1e-9) + 1 + c.gopPhase
}

func (session *simulatedSession) connect(now float64) {
	session.isConnected, session.isRefused, session.receivedUntil = true, false, now
	session.firstKeyframe = session.camera.getNextKeyframe(now)
	session.segmentStart = session.firstKeyframe
	session.camera.sessions = append(session.camera.sessions, session)
}

func (session *simulatedSession) disconnect(now float64) {
	if session.isConnected {
		session.finishSegment(session.receivedUntil, now)
		session.isConnected = false
		session.camera.sessions = slices.DeleteFunc(session.camera.sessions, func(other *simulatedSession) bool {
			return other == session
		})
	}
}

func (session *simulatedSession) finishSegment(end, now float64) {
	if end > session.segmentStart {
		session.segments = append(session.segments, &simulatedSegment{
			session: session, start: session.segmentStart, end: end, finishedAt: now,
			remainingSize: (end - session.segmentStart) * session.camera.mbps,
		})
		session.segmentStart = end
	}
}

// updateConnection follows the camera's assignment, which a deaf or muted node does not see.
func (s *simulation) updateConnection(session *simulatedSession) {
	c, n := session.camera, session.node
	if name := n.stored.Name; !n.isDeaf && s.now >= n.mutedUntil && !session.isReleased {
		if c.stored.Owner == name && session.writesFrom == 0 {
			session.writesFrom = s.now
		}
		if c.stored.Owner == name || c.stored.Standby == name || c.stored.Candidate == name {
			session.unassignedAt = 0
		} else {
			s.releaseSession(session)
		}
	}
	offlineUntil := c.offlineUntil
	if c.stored.Owner == n.stored.Name {
		offlineUntil += c.ownerDelay
	}
	switch isReachable := s.now >= offlineUntil && c.site >= n.cutSiteCount && n != c.unreachableFrom; {
	case !isReachable:
		session.disconnect(s.now)
		if s.now >= session.dialAt {
			session.dialAt = s.now + redialInterval
		}
	case session.isConnected || session.isReleased || s.now < session.dialAt:
	case n.isRejected || c.allowsOneSession && (len(c.sessions) > 0 || s.now < c.halfOpenUntil):
		session.isRefused, session.dialAt = true, s.now+0.1
	default:
		session.connect(s.now)
		n.setupFreeAt = max(n.setupFreeAt, s.now) + cluster.SessionSetupCost.Seconds()/min(float64(s.slotCount), n.cores)
		session.setUpAt = n.setupFreeAt
	}
}

// releaseSession closes a former owner's session once it overlaps the new owner's, and any other at once.
func (s *simulation) releaseSession(session *simulatedSession) {
	stored := &session.camera.stored
	if session.unassignedAt == 0 {
		session.unassignedAt = s.now
	}
	overlaps := slices.ContainsFunc(session.camera.sessions, func(other *simulatedSession) bool {
		return other.node.stored.Name == stored.Owner && min(other.receivedUntil, session.receivedUntil) > other.firstKeyframe
	})
	if session.writesFrom == 0 || overlaps || stored.LastMove.ClosesFirst || s.now > session.unassignedAt+5 {
		session.disconnect(s.now)
		session.isReleased = true
		if session.writesFrom == 0 {
			session.segments = nil
		}
	}
}

// getDemand returns the video that the camera has ready for a session. TCP catches up at twice the bitrate.
func (s *simulation) getDemand(session *simulatedSession) float64 {
	if !session.isConnected {
		return 0
	}
	return min(s.now-session.receivedUntil, 2*stepDuration) * session.camera.mbps
}

// receiveVideo shares each site's uplink and the node's link in proportion to demand. It returns the core-seconds used.
func (s *simulation) receiveVideo(n *simulatedNode, siteDemands []float64) float64 {
	getSiteFactor := func(site int) float64 {
		return min(1, s.siteShares[site]*s.siteMbps[site]*stepDuration/max(siteDemands[site], 1e-9))
	}
	var total float64
	for _, session := range n.sessions {
		total += s.getDemand(session) * getSiteFactor(session.camera.site)
	}
	const substreamFactor = 1.25
	limit := min(n.inboundMbps, 0.6*n.cores/receiveCost) * stepDuration / substreamFactor
	n.isSaturated = total > limit
	nodeFactor := min(1, limit/max(total, 1e-9))
	for _, session := range n.sessions {
		if !session.isConnected {
			continue
		}
		c := session.camera
		session.receivedUntil += s.getDemand(session) * getSiteFactor(c.site) * nodeFactor / c.mbps
		if keyframe := c.getNextKeyframe(session.segmentStart); session.receivedUntil > keyframe {
			session.finishSegment(keyframe, s.now)
		}
		if s.now-session.receivedUntil > cameraBuffer {
			session.finishSegment(session.receivedUntil, s.now)
			session.receivedUntil = c.getNextKeyframe(s.now - cameraBuffer)
			session.segmentStart = session.receivedUntil
		}
	}
	return total * nodeFactor * substreamFactor * receiveCost
}

// storeVideo sends each segment over the node's link once, because record nodes forward the second copy.
func (s *simulation) storeVideo(n *simulatedNode, usedCoreSeconds float64) {
	for _, session := range n.sessions {
		s.acknowledgeSegments(session)
		if session.writesFrom == 0 { // A standby keeps the video that its owner may lack.
			session.segments = slices.DeleteFunc(session.segments, func(segment *simulatedSegment) bool {
				return segment.end < s.now-10 || session.camera.storedAt[getSampleIndex(segment.end)-1] != 0
			})
		} else if s.now >= max(session.setUpAt, session.writesFrom+n.takeoverDuration) && session.camera.site >= n.blockedSiteCount && !n.isDeaf {
			n.queue = append(n.queue, session.segments[session.submittedCount:]...)
			session.submittedCount = len(session.segments)
		}
	}
	budget := min(n.outboundMbps*stepDuration, (n.cores*stepDuration-usedCoreSeconds)/encodeCost)
	for len(n.queue) > 0 && budget > 0 {
		head := n.queue[0]
		head.remainingSize, budget = head.remainingSize-budget, budget-head.remainingSize
		if head.remainingSize <= 0 {
			head.acknowledgedAt, n.queue = s.now+s.diskLatency*(1+s.random.Float64()), n.queue[1:]
		}
	}
	n.isSaturated = n.isSaturated || len(n.queue) > 0 && s.now-n.queue[0].finishedAt > heartbeatInterval
}

func getSampleIndex(seconds float64) int {
	return max(int(math.Ceil(seconds*samplesPerSecond-1e-6)), 1)
}

func (s *simulation) acknowledgeSegments(session *simulatedSession) {
	for session.submittedCount > 0 {
		head := session.segments[0]
		if head.acknowledgedAt == 0 || head.acknowledgedAt > s.now {
			return
		}
		for index := getSampleIndex(head.start); index < getSampleIndex(head.end); index++ {
			if session.camera.storedAt[index] == 0 {
				session.camera.storedAt[index] = float32(s.now)
			}
		}
		session.segments, session.submittedCount = session.segments[1:], session.submittedCount-1
	}
}

func (s *simulation) exchangeHeartbeats(n *simulatedNode) {
	if s.now >= n.nextHeartbeat {
		n.nextHeartbeat += heartbeatInterval
		delay := 0.004 * s.random.ExpFloat64()
		if s.hasNoisyHeartbeats {
			delay = min(0.011*math.Exp(1.6*s.random.NormFloat64()), 1.2) // as measured in journal/metro-local.md
		}
		if n.isSaturated {
			delay += 0.05 + 0.15*s.random.Float64()
		}
		isEcho := !n.isDeaf && (!n.isSaturated || s.echoLossShare == 0 || s.random.Float64() > s.echoLossShare)
		if !n.isDown {
			n.inFlight = append(n.inFlight, heartbeat{s.now + delay - stepDuration/2, isEcho, s.buildReport(n)})
		}
	}
	for len(n.inFlight) > 0 && n.inFlight[0].arrivesAt <= s.now {
		received := n.inFlight[0]
		n.inFlight = n.inFlight[1:]
		if s.now < n.mutedUntil || s.now < s.leaderElectedAt-0.4 {
			continue
		}
		n.report.NodeReport, n.report.ReceivedAt = received.report, toTime(s.now)
		n.report.Incarnation, n.report.Uptime = fmt.Sprint(n.startedAt), toDuration(s.now-n.startedAt)
		if received.isEcho {
			n.report.EchoGap = max(n.report.EchoGap, toDuration(s.now-max(n.echoedAt, s.leaderElectedAt)))
			n.echoedAt, n.report.EchoedAt = s.now, toTime(s.now)
		}
	}
}

func (s *simulation) buildReport(n *simulatedNode) cluster.NodeReport {
	report := cluster.NodeReport{
		Stopping: n.isStopping,
		Analysis: &cluster.AnalysisReport{UsableDetectCount: 1, LaneCounts: map[cluster.Priority]int{}},
		Capture:  &cluster.CaptureReport{StartedAt: clock.FromStd(toTime(n.startedAt))},
	}
	if n.lacksDetector {
		report.Analysis.UsableDetectCount = 0
	}
	isLate := len(n.queue) > 0 && s.now-n.queue[0].finishedAt > minLateStorageWait.Seconds()
	report.Capture.CPUWait, report.Capture.StolenShare = n.cpuWait, n.stolenShare
	report.Capture.ShedFraction = 1 - n.governor.UpdateHeadroom(toTime(s.now), n.cpuWait, isLate)
	for _, session := range n.sessions {
		if spec := &session.camera.stored.Spec; spec.Detector != cluster.DetectorMotion {
			report.Analysis.LaneCounts[spec.Priority]++
		}
		entry := cluster.SessionReport{
			Camera: session.camera.stored.ID, IsConnected: session.isConnected, IsRefused: session.isRefused,
			IsRefusedByCamera: session.isRefused && (!n.isRejected || n.isRejectedByCameras),
		}
		if !session.isReleased {
			entry.ReceiveDelay = toDuration(max(s.now-session.receivedUntil, 0))
		}
		if session.writesFrom != 0 && len(session.segments) > 0 {
			entry.StorageWait = toDuration(s.now - max(session.segments[0].finishedAt, session.writesFrom))
		}
		if session.isConnected && s.now >= session.setUpAt && session.receivedUntil > session.firstKeyframe {
			entry.FirstKeyframe = clock.FromStd(toTime(session.firstKeyframe))
		}
		isOwner := session.camera.stored.Owner == n.stored.Name
		if !isOwner && session.unassignedAt == 0 || max(entry.ReceiveDelay, entry.StorageWait) > cluster.MaxTimelyDelay {
			report.Capture.Sessions = append(report.Capture.Sessions, entry)
		}
	}
	return report
}

// markVictims gives the cameras of n the allowance of a failed machine's, from now.
func (s *simulation) markVictims(n *simulatedNode) {
	for _, c := range s.cameras {
		if c.stored.Owner == n.stored.Name {
			c.victimSince = s.now
		}
	}
}

func (s *simulation) killNode(n *simulatedNode) {
	for _, session := range n.sessions {
		if session.isConnected {
			session.camera.halfOpenUntil = s.now + halfOpenTimeout
		}
		session.disconnect(s.now)
	}
	n.isDown, n.sessions, n.queue = true, nil, nil
}

func (s *simulation) startNode(n *simulatedNode) {
	n.isDown, n.isStopping, n.startedAt = false, false, s.now
	for _, c := range s.cameras {
		if slices.Contains([]string{c.stored.Owner, c.stored.Standby, c.stored.Candidate}, n.stored.Name) {
			s.openSession(c, n)
		}
	}
}

// killLeader models an election of 1 to 2 s and the new leader's grace period.
func (s *simulation) killLeader() {
	s.state, s.leaderElectedAt = nil, s.now+1.4+s.random.Float64()
	for _, n := range s.nodes {
		n.report = Report{}
	}
}

func (s *simulation) countOwned(n *simulatedNode) (count int) {
	for _, c := range s.cameras {
		if c.stored.Owner == n.stored.Name {
			count++
		}
	}
	return count
}
