package parity

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// minLiveNodeCount keeps enough machines for three copies in two failure domains.
const minLiveNodeCount = 4

func (s *simulation) listFaults() []func() {
	return []func(){
		func() { s.crashNode(s.pickNode()) },
		func() { s.pickNode().downUntil = s.pickLaterStep() }, // a pause
		func() { s.controlDownUntil = s.pickLaterStep() },
		func() { s.messageLossPercent = s.random.IntN(15) },
		func() { s.pickNode().partition = 1 },
		func() { s.takeOver(s.random.IntN(cameraCount), s.random.IntN(2) == 0) },
		s.takeOverBesideAPausedNode,
		func() { s.groupOffset = s.random.IntN(len(s.nodes)) },
		func() { s.eraseMachines([]*simulatedNode{s.pickNode()}, false) },
		func() { s.eraseMachines([]*simulatedNode{s.pickNode(), s.pickNode()}, s.random.IntN(4) == 0) },
		func() { s.eraseMachines(s.listDomain(s.pickNode()), false) },
		func() { s.eraseMachines(s.listDomain(s.pickNode()), true) }, // a rack that never returns
		s.replaceDeadMachines,
		s.loseDataNodesBesideBusyRowHolders,
		s.loseOneDisk,
		s.corruptBytes,
		s.fillDisks,
		s.startDecommission,
		s.addHold,
		s.addHold,
	}
}

func (s *simulation) pickNode() *simulatedNode { return s.nodes[s.random.IntN(len(s.nodes))] }

func (s *simulation) pickLaterStep() int { return s.step + s.random.IntN(5*stepsPerSecond) }

func (s *simulation) listDomain(member *simulatedNode) []*simulatedNode {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *simulatedNode) bool { return n.domain != member.domain })
}

func (s *simulation) endFaults() {
	s.controlDownUntil, s.messageLossPercent = 0, 0
	for _, n := range s.nodes {
		n.downUntil, n.partition, n.spareBytes = 0, 0, unlimitedBytes
		for _, index := range slices.Concat(listIndexes(n.data), listIndexes(n.journal)) {
			s.readCopy(n, index)
			maps.DeleteFunc(n.journal, func(index int, body []byte) bool { return !s.segments[index].MatchesBody(body) })
		}
		for _, id := range n.listRowIDs() {
			s.readRow(n, id)
		}
		if s.oracle.recordScrub(n.index) {
			n.lostStep, s.announcedStep = s.step, s.step
		}
	}
}

// crashNode keeps what is fsynced. Fences stay too, because a node relearns them before it takes a write.
func (s *simulation) crashNode(n *simulatedNode) {
	n.incarnation, n.downUntil, s.announcedStep = n.incarnation+1, s.pickLaterStep(), s.step
	maps.DeleteFunc(n.rows, func(_ RowID, file rowFile) bool { return !file.isSynced })
	clear(n.isWithdrawn)
	clear(n.isUnrecoverable)
	clear(n.announced)
}

// takeOverBesideAPausedNode kills a writer while its data node is silent, and lets the encoder work before the seal.
func (s *simulation) takeOverBesideAPausedNode() {
	camera := s.random.IntN(cameraCount)
	dataNode := s.nodes[s.control.epochs[s.currentEpochs[camera]].nodeset[0]]
	s.takeOver(camera, true)
	sealer := s.tasks[len(s.tasks)-1]
	sealer.wakeStep = s.step + (4+s.random.IntN(3))*stepsPerSecond
	s.startTask(nil, func(t *task) {
		t.wakeStep = sealer.wakeStep - stepsPerSecond/10
		if t.yield(); !t.isEnding {
			dataNode.downUntil = t.pickLaterStep()
			for _, n := range t.nodes {
				clear(n.announced)
			}
		}
	})
}

// mayLoseData reports whether the losses since the last healthy status would stay within two machines or one domain.
func (s *simulation) mayLoseData(nodes ...*simulatedNode) bool {
	damaged := s.oracle.getDamage(s.oracle.healthyStep)
	for _, n := range nodes {
		damaged |= 1 << n.index
	}
	return s.oracle.isCovered(ToleratesDomain, damaged)
}

// canSpare reports whether the cluster keeps enough machines, in two failure domains, without nodes.
func (s *simulation) canSpare(nodes ...*simulatedNode) bool {
	return s.isProtected(slices.DeleteFunc(slices.Clone(s.allNodes), func(index int) bool {
		return !s.isUsable(index) || slices.Contains(nodes, s.nodes[index])
	}), minLiveNodeCount)
}

func (s *simulation) recordDataLoss(n *simulatedNode) {
	n.lostStep, s.announcedStep = s.step, s.step
	s.oracle.recordLoss(n.index, false)
	s.counts["data losses"]++
}

func (s *simulation) eraseMachines(nodes []*simulatedNode, isPermanent bool) {
	if !s.mayLoseData(nodes...) || isPermanent && !s.canSpare(nodes...) {
		return
	}
	for _, n := range nodes {
		s.crashNode(n)
		n.eraseDisks()
		n.isDead = n.isDead || isPermanent
		s.recordDataLoss(n)
	}
}

// loseDataNodesBesideBusyRowHolders lets the other nodes finish a round before a holder of a row begins one.
func (s *simulation) loseDataNodesBesideBusyRowHolders() {
	nodeset := s.control.epochs[s.currentEpochs[s.random.IntN(cameraCount)]].nodeset
	s.eraseMachines([]*simulatedNode{s.nodes[nodeset[0]], s.nodes[nodeset[len(nodeset)-1]]}, true)
	for _, n := range s.nodes {
		if len(n.rows) > 0 {
			n.nextRoundStep = s.step + 4*stepsPerSecond
		}
	}
}

func (s *simulation) replaceDeadMachines() {
	for index, n := range s.nodes {
		if n.isDead && s.random.IntN(4) > 0 {
			s.crashNode(n)
			n.eraseDisks()
			n.isDead, n.lostStep, s.control.states[index] = false, s.step, stateActive
		}
	}
}

// loseOneDisk also stands for a disk that is rolled back, and for an eviction.
func (s *simulation) loseOneDisk() {
	if n, remainder := s.pickNode(), s.random.IntN(3); s.mayLoseData(n) {
		maps.DeleteFunc(n.data, func(index int, _ []byte) bool { return index%3 == remainder })
		maps.DeleteFunc(n.journal, func(index int, _ []byte) bool { return index%3 == remainder })
		maps.DeleteFunc(n.rows, func(id RowID, _ rowFile) bool { return int(id.Stripe[0])%3 == remainder })
		s.recordDataLoss(n)
	}
}

// corruptBytes damages a node's newest data copy, journal copy and one row, without its knowledge.
func (s *simulation) corruptBytes() {
	n := s.pickNode()
	if !s.mayLoseData(n) {
		return
	}
	flipBit := func(body []byte) []byte { return append([]byte{body[0] ^ 1}, body[1:]...) }
	for _, bodies := range []map[int][]byte{n.data, n.journal} {
		if indexes := listIndexes(bodies); len(indexes) > 0 {
			bodies[slices.Max(indexes)] = flipBit(s.segments[slices.Max(indexes)].body)
		}
	}
	if ids := n.listRowIDs(); len(ids) > 0 {
		file := n.rows[ids[0]]
		file.body = flipBit(file.body)
		n.rows[ids[0]] = file
	}
	s.oracle.recordLoss(n.index, true)
}

// fillDisks leaves a machine, or its whole failure domain, room for a few segments at most.
func (s *simulation) fillDisks() {
	n := s.pickNode()
	for _, member := range s.listDomain(n) {
		if member == n || s.random.IntN(2) == 0 {
			member.spareBytes = s.random.Int64N(100)
		}
	}
}

func (s *simulation) startDecommission() {
	if n := s.pickNode(); s.step >= s.controlDownUntil && s.isUsable(n.index) && s.canSpare(n) {
		s.control.states[n.index], s.announcedStep = stateLeaving, s.step
	}
}

// addHold holds unexpired video, most often the oldest.
func (s *simulation) addHold() {
	if start := s.control.expiryTime.Add(time.Duration(s.random.IntN(2)*s.random.IntN(10)) * time.Second); s.step >= s.controlDownUntil {
		s.control.holds = append(s.control.holds, hold{
			fmt.Sprint("camera", s.random.IntN(cameraCount)), clock.Interval{Start: start, End: start.Add(2 * time.Second)}, s.step,
		})
	}
}
