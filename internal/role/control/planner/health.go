package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// A node is silent after gapMargin times the 90th percentile of the nodes' longest recent heartbeat gaps, within
	// these limits, and dead after deathFactor times as long.
	minSilenceLimit = 500 * time.Millisecond
	maxSilenceLimit = 2500 * time.Millisecond
	gapMargin       = 1.5
	deathFactor     = 2
	recentWindow    = deathFactor * maxSilenceLimit

	// A camera is late above lateReceiveDelay, or when its StorageWait exceeds both minLateStorageWait and twice the
	// recent maximum of the median node.
	lateReceiveDelay   = 2 * cluster.MaxTimelyDelay
	minLateStorageWait = 3 * cluster.MaxTimelyDelay
	// overdueRecordSilence is one and a half of a record node's heartbeat intervals.
	overdueRecordSilence = 1500 * time.Millisecond
	// failingShare is the margin by which the late share of a failing node's bitrate exceeds that of the median node.
	failingShare = 0.4
	// lateSiteShare of a site's bitrate that is late at other nodes shows that the site is at fault.
	lateSiteShare = 0.1
	// minOverloadedCount keeps the separate faults of two nodes from counting as an overload of a small cluster.
	minOverloadedCount = 3
	// maxCandidateStorageWait is the promised recording lag minus one segment. A node that waits longer for its own
	// cameras takes none that their owner can receive, however slowly it stores: it would
	// fill one spool instead of two.
	maxCandidateStorageWait = 4 * time.Second
	// backlogReportLifetime is the time in which a slow machine should store its earlier video. Its reports may stop
	// meanwhile.
	backlogReportLifetime = 15 * time.Second
)

// recentMaximum is the maximum of the values from the current and the previous recentWindow.
type recentMaximum struct{ current, previous time.Duration }

func (m *recentMaximum) add(value time.Duration) { m.current = max(m.current, value) }
func (m *recentMaximum) get() time.Duration      { return max(m.current, m.previous) }
func (m *recentMaximum) startWindow()            { *m = recentMaximum{previous: m.current} }

// nodeHealth is the planner's assessment of a node.
type nodeHealth struct {
	report Report
	// sessions has the zero value, which is timely, for a camera that the report omits.
	sessions    map[*camera]cluster.SessionReport
	lateCameras []*camera // among those that it owns
	// maxWait is the longest StorageWait among those, and maxSettledWait omits the ones that have just moved.
	maxWait, maxSettledWait time.Duration
	// lateShare excuses the node's peers. ownLateShare accuses the node, so it omits the cameras that refuse it themselves.
	lateShare, ownLateShare float64
	// holdsVideo is true while the node is late in storing the video of a camera that it no longer owns.
	holdsVideo bool
	// backlogReportedAt is the arrival of the latest report that showed such video, even from a dead node.
	backlogReportedAt time.Time
	gaps              recentMaximum // of its heartbeats
	// lastComparableAnalysis is when the node last had a usable detect node, or most of its peers had none either.
	lastComparableAnalysis time.Time

	isDead, isSilent, isFailing, isLeaving bool
	// isLate is true while the node is failing because of its video, and isReceivingLate while it receives a camera late
	// that another node may not.
	isLate, isReceivingLate bool
	// lacksDetector is true while only this node has no usable detect node.
	lacksDetector     bool
	diedAt, revivedAt time.Time
	// overloadedAt is when the node was last late with its video, and either short of CPU or late with its heartbeats.
	overloadedAt time.Time
	// isLimited is true from the first camera that it loses for lack of capacity until it has been refilled, one camera at a time.
	isLimited bool
	// backoff delays the refill after a lost trial, a death or a restart.
	backoff retryBackoff
	rank    rank
}

// NodeCondition is the planner's verdict on a capture node.
type NodeCondition struct {
	IsDead bool
	// IsImpaired is true while the node is failing, and until its refill begins.
	IsImpaired bool
	// IsFlapping is true while the refill is delayed after three or more failures.
	IsFlapping bool
	// RefillTime is the time before which rebalancing gives the node no camera, or zero.
	RefillTime time.Time
	// TakesCameras is true if the node can replace one that is drained, or may once its heartbeat arrives.
	TakesCameras bool
}

// GetCondition returns the verdict of the latest Plan on the named node.
func (s *State) GetCondition(name string) NodeCondition {
	n := s.nodesByName[name]
	if n == nil {
		return NodeCondition{}
	}
	condition := NodeCondition{
		IsDead: n.isDead, IsImpaired: n.isFailing, TakesCameras: !n.isDead && !n.isLeaving,
	}
	if n.backoff.isActive(s.now) {
		condition.RefillTime, condition.IsImpaired = n.backoff.until, n.isFailing || n.isLimited
		condition.IsFlapping = n.backoff.delay > 2*nodeBackoffRange.initial
	}
	return condition
}

// FindSlowMachine returns the machine of a node that has been evacuated and still has video to store, or "". Only that
// node has the video, whereas other record nodes can take the writes that compete with it. Admission reserves
// capacity for one machine, so there is one result.
func (s *State) FindSlowMachine() string {
	for _, n := range s.nodes {
		if !s.isOverloaded && n.backoff.isActive(s.now) && (n.isLimited || len(n.cameras) == 0) &&
			s.now.Sub(n.backlogReportedAt) < backlogReportLifetime {
			return n.Machine
		}
	}
	return ""
}

// hasRecentlyLostCameras reports whether trials have shown that n lacks capacity, and its backoff since then is active.
func (s *State) hasRecentlyLostCameras(n *node) bool { return n.isLimited && n.backoff.isActive(s.now) }

func (n *node) isAlive() bool { return !n.isDead && !n.isSilent }

func (n *node) needsEvacuation() bool { return n.isSilent || n.isFailing || n.isLeaving }

func (c *camera) lacksAnalysis() bool { return c.usesDetectNode && c.owner.lacksDetector }

func isReceiveLate(session cluster.SessionReport) bool {
	return session.ReceiveDelay > lateReceiveDelay
}

// isOffline reports whether a session has had no video for longer than all nodes take to report a shared fault. Such a
// camera loads no uplink, and says nothing about a fault of its site that begins later.
func isOffline(session cluster.SessionReport) bool {
	return session.ReceiveDelay > recentWindow && (!session.IsConnected || session.IsSilent)
}

// findCamerasWithoutQuorum sets lackedQuorumAt. A record node has failed once it is down or most capture nodes cannot
// reach it. A trial does not test storage, so it would move such a camera to a node that cannot even seal its epoch.
// A sole loaded node has no peer to confirm a failure, so it is at fault only once the record node has sent a heartbeat
// during the wait.
func (s *State) findCamerasWithoutQuorum(loaded []*node) {
	unreachableCounts := map[string]int{}
	for _, n := range loaded {
		for _, record := range n.report.Capture.UnreachableRecordNodes {
			unreachableCounts[record]++
		}
	}
	for _, n := range loaded {
		failed := slices.DeleteFunc(slices.Clone(n.report.Capture.UnreachableRecordNodes), func(record string) bool {
			return unreachableCounts[record] <= max(len(loaded)/2, 1) && !slices.Contains(n.report.DownRecordNodes, record)
		})
		for c, session := range n.sessions {
			switch {
			case session.StorageWait <= 0:
			case c.lacksQuorum(failed):
				c.lackedQuorumAt = s.now
			case len(loaded) > 1:
			case c.lacksQuorum(n.listSilentRecordNodes(failed, overdueRecordSilence)):
				c.lackedQuorumAt = s.now
			case c.lacksQuorum(n.listSilentRecordNodes(failed, session.StorageWait)):
				c.quorumUnknownAt = s.now
			}
		}
	}
}

// lacksQuorum reports whether no node can write or seal the camera's open epoch without the record nodes in failed.
func (c *camera) lacksQuorum(failed []string) bool {
	epoch := &c.openEpoch
	return len(failed) > 0 && epoch.Number != 0 &&
		(epoch.HasWriteQuorum(failed) || !epoch.HasWriteQuorum(epoch.ListOtherMembers(failed)))
}

// listSilentRecordNodes returns the record nodes that n cannot reach and that are in failed or silent for minSilence.
func (n *node) listSilentRecordNodes(failed []string, minSilence time.Duration) []string {
	return slices.DeleteFunc(slices.Clone(n.report.Capture.UnreachableRecordNodes), func(record string) bool {
		return n.report.RecordSilences[record] < minSilence && !slices.Contains(failed, record)
	})
}

func (s *site) isLateOutside(n *node) bool {
	return float64(s.lateBitrate-s.lateBitrates[n]) > lateSiteShare*float64(s.bitrate)
}

// assessNodes derives the health of every node from reports.
func (s *State) assessNodes(reports map[string]Report) {
	isNewWindow := s.now.Sub(s.windowStart) >= recentWindow
	if isNewWindow {
		s.windowStart = s.now
		s.medianWaits.startWindow()
	}
	for _, n := range s.nodes {
		if isNewWindow {
			n.gaps.startWindow()
		}
		s.readReport(n, reports[n.Name])
	}
	s.detectOverload()
	s.detectSilence()
	s.measureCPUPressure()
	// An idle node has no delays, so it would make the others look late.
	loaded := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool {
		return !n.isAlive() || len(n.cameras) == 0 || n.report.Capture == nil
	})
	// The nodes work off the backlog of a shared outage at different rates, so the median counts while it is recent.
	s.medianWaits.add(computePeerMedian(loaded, func(n *node) time.Duration { return n.maxWait }))
	s.waitLimit = max(minLateStorageWait, 2*s.medianWaits.get())
	s.findCamerasWithoutQuorum(loaded)
	s.findLateCameras()
	s.findFailingNodes(loaded)

	var usableDomain string
	s.hasSpareDomain = false
	for _, n := range s.nodes {
		n.rank = s.computeRank(n)
		if n.rank <= standbySearch.maxRank {
			usableDomain = cmp.Or(usableDomain, n.domain)
			s.hasSpareDomain = s.hasSpareDomain || n.domain != usableDomain
		}
	}
}

func (s *State) readReport(n *node, report Report) {
	if n.report.Incarnation != "" && report.Incarnation != n.report.Incarnation {
		n.backoff.extend(s.now, nodeBackoffRange)
	}
	n.isLeaving = n.State != cluster.NodeActive || report.Stopping
	previous := n.sessions
	n.report, n.sessions, n.maxWait, n.maxSettledWait, n.holdsVideo = report, nil, 0, 0, false
	n.updateRecordLinks(&report, s.now)
	if report.Capture != nil && len(report.Capture.Sessions) > 0 && !n.isDead {
		n.sessions = make(map[*camera]cluster.SessionReport, len(report.Capture.Sessions))
		for _, session := range report.Capture.Sessions {
			switch c := s.cameras[session.Camera]; {
			case c == nil:
			case c.owner == n:
				n.sessions[c], n.maxWait = session, max(n.maxWait, session.StorageWait)
				c.recordDelays(session, report.ReceivedAt)
				if !s.isRecovering(c) {
					n.maxSettledWait = max(n.maxSettledWait, session.StorageWait)
				}
			default:
				n.sessions[c] = session
			}
		}
	}
	if report.Capture != nil && slices.ContainsFunc(report.Capture.Sessions, func(session cluster.SessionReport) bool {
		c := s.cameras[session.Camera]
		return session.StorageWait > minLateStorageWait && c != nil && c.owner != n
	}) {
		n.holdsVideo, n.backlogReportedAt = !n.isDead, report.ReceivedAt
	}
	for c, earlier := range previous {
		if _, isReported := n.sessions[c]; c.owner == n && !isReported {
			c.recordDelays(cluster.SessionReport{}, report.ReceivedAt)
		}
		if c.owner == n && !n.isDead && report.Capture != nil && !isReceiveLate(n.sessions[c]) {
			if c.isAtFault && earlier.ReceiveDelay > recentWindow {
				c.backoff = retryBackoff{} // The trials that an outage lost say nothing about the next fault.
			}
			c.isAtFault = false
		}
	}
}

// detectOverload sets overloadedAt and isOverloaded. Unlike lateness, overload is not relative to the peers: late
// heartbeats alone can be the leader's fault, and late video alone that of the disks or the cameras.
func (s *State) detectOverload() {
	var runningCount, overloadedCount int
	for _, n := range s.nodes {
		if n.report.Capture == nil || s.now.Sub(n.report.ReceivedAt) > maxSilenceLimit {
			continue
		}
		lacksResource := n.report.Capture.ShedFraction > 0 || max(n.gaps.get(), n.report.Silence) > minSilenceLimit
		if lacksResource &&
			slices.ContainsFunc(n.report.Capture.Sessions, func(session cluster.SessionReport) bool {
				return session.StorageWait > minLateStorageWait || session.IsConnected && isReceiveLate(session)
			}) {
			n.overloadedAt = s.now
		}
		runningCount++
		if s.isNodeOverloaded(n) {
			overloadedCount++
		}
	}
	s.isOverloaded = overloadedCount >= minOverloadedCount && overloadedCount > runningCount/2
}

func (s *State) isNodeOverloaded(n *node) bool { return s.now.Sub(n.overloadedAt) < recentWindow }

// detectSilence sets isSilent and isDead.
func (s *State) detectSilence() {
	wereAllDead := !slices.ContainsFunc(s.nodes, func(n *node) bool { return !n.isDead })
	for _, n := range s.nodes {
		if n.isDead && n.report.EchoedAt.After(n.diedAt) {
			n.isDead, n.gaps, n.revivedAt = false, recentMaximum{}, n.report.EchoedAt
			if wereAllDead {
				s.resumedAt = s.now
			}
		}
		n.gaps.add(n.report.Silence)
		if n.report.EchoedAt.After(n.revivedAt) { // The gap of a node that was dead says nothing about the others.
			n.gaps.add(n.report.EchoGap)
		}
	}
	peerLimit, isShortageShared := s.computeSilenceLimit(), s.areMostNodes((*node).isShort)
	for _, n := range s.nodes {
		silence, limit, deathLimit := n.report.Silence, peerLimit, deathFactor*peerLimit
		if s.isOverloaded { // A node that reads its replies too late to echo them is no worse than its successors.
			silence = min(silence, s.now.Sub(n.report.ReceivedAt))
		}
		// A shortage of CPU explains a silence. Trials keep the video meanwhile, unless their nodes lack CPU too. The video
		// that already waits for storage has that much less time.
		if n.isShort() && isShortageShared {
			limit, deathLimit = maxSilenceLimit, deathFactor*maxSilenceLimit
		} else if n.mayStall() {
			deathLimit = max(deathLimit, maxSilenceLimit-n.maxWait)
		}
		if !n.isDead && silence > deathLimit {
			n.isDead, n.diedAt, n.isLimited = true, s.now, n.isLimited || n.isShort()
		}
		n.isSilent = !n.isDead && silence > limit
		if n.isDead {
			n.backoff.extend(s.now, nodeBackoffRange)
		}
	}
}

// areMostNodes reports whether condition holds for over half of the nodes that are not dead.
func (s *State) areMostNodes(condition func(*node) bool) bool {
	var runningCount, matchCount int
	for _, n := range s.nodes {
		if !n.isDead {
			runningCount++
			if condition(n) {
				matchCount++
			}
		}
	}
	return matchCount > runningCount/2
}

// computeSilenceLimit sets and omits overdueDomain, so that a rack fails as fast as a machine.
// Silence beyond one domain is more likely a fault of the leader's network, and extends the limit.
func (s *State) computeSilenceLimit() time.Duration {
	overdueCounts := map[string]int{}
	s.overdueDomain = ""
	for _, n := range s.nodes {
		if !n.isDead && n.report.Silence > minSilenceLimit {
			overdueCounts[n.domain]++
			if overdueCounts[n.domain] > overdueCounts[s.overdueDomain] {
				s.overdueDomain = n.domain
			}
		}
	}
	if len(overdueCounts) == 0 {
		return minSilenceLimit
	}
	return s.computeLimitFromGaps(0.9)
}

// findLateCameras sets the lateCameras and the late shares of each node, and the late bitrates of each site.
func (s *State) findLateCameras() {
	for name, site := range s.sites {
		clear(site.lateBitrates)
		site.lateBitrate = 0
		if site.bitrate == 0 {
			delete(s.sites, name)
		}
	}
	for _, n := range s.nodes {
		var lateBitrate, ownLateBitrate int64
		n.lateCameras, n.isReceivingLate = n.lateCameras[:0], false
		for c, session := range n.sessions {
			if c.owner != n || s.now.Sub(c.releasedAt) < trialTimeout || !isReceiveLate(session) && !s.isStorageLate(c, session) {
				continue
			}
			n.lateCameras = append(n.lateCameras, c)
			n.isReceivingLate = n.isReceivingLate || isReceiveLate(session) && !c.isAtFault
			if isReceiveLate(session) && !c.isAtFault && !isOffline(session) {
				c.site.lateBitrate += c.getBitrate()
				c.site.lateBitrates[n] += c.getBitrate()
			}
			if !c.isAtFault || s.isStorageLate(c, session) {
				lateBitrate += c.getBitrate()
			}
			if !c.isAtFault && !session.IsRefusedByCamera || s.isStorageLate(c, session) {
				ownLateBitrate += c.getBitrate()
			}
		}
		slices.SortFunc(n.lateCameras, func(a, b *camera) int { return cmp.Compare(a.id, b.id) })
		totalBitrate := float64(max(n.demand.MainBytesPerSecond, 1))
		n.lateShare, n.ownLateShare = float64(lateBitrate)/totalBitrate, float64(ownLateBitrate)/totalBitrate
	}
}

// findFailingNodes compares each node with the median of loaded. A node far below the mean load gets no margin.
func (s *State) findFailingNodes(loaded []*node) {
	medianShare := computePeerMedian(loaded, func(n *node) float64 { return n.lateShare })
	var meanUtilization float64
	var analyzingCount, stalledCount int
	for _, n := range loaded {
		meanUtilization += n.utilization / float64(len(loaded))
	}
	for _, n := range s.nodes {
		switch analysis := n.report.Analysis; {
		case !n.isAlive() || analysis == nil:
		case analysis.UsableDetectCount == 0:
			stalledCount++
		case len(analysis.LaneCounts) > 0: // A node that sends no frames does not know whether the detect nodes answer.
			analyzingCount++
		}
	}
	for _, n := range s.nodes {
		// Nodes notice the start and the end of a shared outage of detect nodes at different times.
		analysis := n.report.Analysis
		if analysis == nil || analysis.UsableDetectCount > 0 || stalledCount > analyzingCount || n.isDead ||
			n.lastComparableAnalysis.IsZero() {
			n.lastComparableAnalysis = s.now
		}
		n.lacksDetector = s.now.Sub(n.lastComparableAnalysis) > minLateStorageWait
		margin := failingShare
		if n.utilization < meanUtilization/2 {
			margin = 0
		}
		// One late camera is no evidence against a node that has timely ones.
		n.isLate = n.ownLateShare > medianShare+margin && len(n.lateCameras) >= min(len(n.cameras), 2)
		n.isFailing = !n.isDead && !s.isOverloaded &&
			(n.isLate || n.lacksDetector && slices.ContainsFunc(n.cameras, (*camera).lacksAnalysis))
	}
}

// computePeerMedian returns the lower median of nodes, which for two is the better one. A single node has no peer to
// excuse it, so the result is zero.
func computePeerMedian[Value cmp.Ordered](nodes []*node, getValue func(*node) Value) (median Value) {
	if len(nodes) < 2 {
		return median
	}
	values := make([]Value, len(nodes))
	for index, n := range nodes {
		values[index] = getValue(n)
	}
	return computeQuantile(values, 0.5)
}

// computeQuantile sorts values and rounds the index down. It returns zero if there are none.
func computeQuantile[Value cmp.Ordered](values []Value, quantile float64) (result Value) {
	if len(values) == 0 {
		return result
	}
	slices.Sort(values)
	return values[int(quantile*float64(len(values)-1))]
}
