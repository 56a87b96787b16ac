package parity

import (
	"fmt"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// This file has control, the writers and their successors.

type nodeState int

const (
	stateActive nodeState = iota
	stateLeaving
	stateRemoved
)

type simulatedEpoch struct {
	EpochID
	nodeset []int
	// encoder is negative in an epoch that keeps two copies.
	encoder, secondParityNode int
	isSealed, isOutdated      bool
	lastSequence              uint64
	openedStep, sealedStep    int
}

type hold struct {
	camera   string
	interval clock.Interval
	step     int
}

// view is one revision of the control state. An epoch's number is its index.
type view struct {
	epochs                  []simulatedEpoch
	states                  []nodeState
	holds                   []hold
	expiryTime, reclaimTime clock.Time
	required                Tolerance
}

func (v view) clone() view {
	v.epochs, v.states, v.holds = slices.Clone(v.epochs), slices.Clone(v.states), slices.Clone(v.holds)
	return v
}

func (v *view) isHeld(entry *Entry) bool {
	return slices.ContainsFunc(v.holds, func(h hold) bool { return h.camera == entry.Camera && h.interval.Overlaps(entry.Interval()) })
}

// report is a round that found no pending work.
type report struct {
	startStep  int
	tolerances map[*Manifest]Tolerance
}

// isProtected reports whether holders are at least count machines in two failure domains.
func (s *simulation) isProtected(holders []int, count int) bool {
	return len(holders) >= count &&
		slices.ContainsFunc(holders, func(index int) bool { return s.nodes[index].domain != s.nodes[holders[0]].domain })
}

// receiveCleanReport makes the status healthy once every node has one from after the last announced loss. Only then does
// a decommission end.
func (s *simulation) receiveCleanReport(sender int, clean report) {
	if clean.startStep > s.reports[sender].startStep {
		s.reports[sender] = clean
	}
	earliestStep := s.step
	for index, state := range s.control.states {
		if state != stateRemoved && s.reports[index].startStep <= s.nodes[index].receivedStep {
			return
		} else if state != stateRemoved {
			earliestStep = min(earliestStep, s.reports[index].startStep)
		}
	}
	if earliestStep > s.announcedStep {
		s.oracle.recordHealthyStatus(earliestStep)
	}
	for index, state := range s.control.states {
		if s.has(decommissionAsksOnlyTheLeavingNode) {
			earliestStep = s.reports[index].startStep
		}
		if state == stateLeaving && earliestStep > s.announcedStep && !slices.ContainsFunc(s.control.epochs, func(e simulatedEpoch) bool {
			return slices.Contains(e.nodeset, index) && (!e.isSealed || e.sealedStep >= earliestStep)
		}) {
			s.control.states[index], s.nodes[index].isDead, s.oracle.isDue = stateRemoved, true, true
			s.nodes[index].eraseDisks()
			s.counts["decommissions"]++
		}
	}
}

// maintainControl removes dead nodes, renews the epochs of missing ones, and declares the tolerance that is possible.
func (s *simulation) maintainControl() {
	s.control.expiryTime = max(s.now.Add(-retention), 0)
	machineCounts, shardCount := map[string]int{}, 0
	for index, n := range s.nodes {
		if n.isDead {
			s.control.states[index] = stateRemoved
		} else if machineCounts[n.domain]++; s.control.states[index] == stateActive && machineCounts[n.domain] <= RowCount {
			shardCount++
		}
	}
	required := ToleratesDomain
	if shardCount < s.columnCount+RowCount {
		required = ToleratesMachines
	}
	if required != s.control.required {
		s.control.required, s.announcedStep = required, s.step
	}
	for index := range s.control.epochs {
		epoch := &s.control.epochs[index]
		epoch.isOutdated = epoch.isOutdated || epoch.encoder >= 0 && epoch.encoder != s.chooseGroup()[0] ||
			slices.ContainsFunc(epoch.nodeset, func(member int) bool { return s.control.states[member] != stateActive })
	}
}

// chooseGroup returns the parity group of new epochs, in one failure domain if those are named, or negative indexes. The
// simulation has too few cameras for several groups at a time.
func (s *simulation) chooseGroup() [RowCount]int {
	for offset := range s.nodes {
		first := (s.groupOffset + offset) % len(s.nodes)
		for _, second := range s.allNodes {
			if first != second && s.isUsable(first) && s.isUsable(second) &&
				(!s.hasNamedDomains || s.nodes[first].domain == s.nodes[second].domain) {
				return [RowCount]int{first, second}
			}
		}
	}
	return [RowCount]int{-1, -1}
}

func (s *simulation) isUsable(index int) bool {
	return s.control.states[index] == stateActive && !s.nodes[index].isDead
}

// openEpoch gives the camera the nodeset [data node, encoder, second parity node, spare].
func (s *simulation) openEpoch(camera int) uint32 {
	group := s.chooseGroup()
	candidates := slices.DeleteFunc(slices.Clone(s.allNodes), func(index int) bool {
		return !s.isUsable(index) || slices.Contains(group[:], index) || group[0] >= 0 && s.nodes[index].domain == s.nodes[group[0]].domain
	})
	// Neighbors in candidates are in different failure domains.
	nodeset := []int{candidates[camera%len(candidates)], group[0], group[1], candidates[(camera+1)%len(candidates)]}
	if nodeset[0] == nodeset[3] {
		nodeset = nodeset[:3]
	}
	if group[0] < 0 {
		nodeset = candidates
	}
	number := uint32(len(s.control.epochs))
	s.control.epochs = append(s.control.epochs, simulatedEpoch{
		EpochID: EpochID{fmt.Sprint("camera", camera), number}, nodeset: nodeset, encoder: group[0], secondParityNode: group[1],
		openedStep: s.step,
	})
	s.segmentIndexes, s.currentEpochs[camera] = append(s.segmentIndexes, nil), number
	return number
}

func (s *simulation) sealEpoch(number uint32, lastSequence uint64) {
	if epoch := &s.control.epochs[number]; !epoch.isSealed {
		epoch.isSealed, epoch.lastSequence, epoch.sealedStep, s.oracle.isDue = true, lastSequence, s.step, true
	}
}

// runWriter appends a segment for each second. After a takeover it continues until a member refuses it as fenced.
func (t *task) runWriter(camera int, number uint32) {
	epoch, watermark, end := t.control.epochs[number], uint64(0), t.now
	for !t.isWriterDead[number] {
		for t.now <= end && !t.isWriterDead[number] {
			t.sleep()
		}
		if t.isWriterDead[number] || t.isEnding || t.currentEpochs[camera] == number && t.control.epochs[number].isOutdated {
			break
		}
		end = t.now
		if !t.writeSegment(&epoch, t.createSegment(epoch.EpochID, watermark+1, end)) {
			return
		}
		watermark++
		for _, member := range epoch.nodeset {
			if t.random.IntN(4) > 0 {
				t.callNode(member, func(n *simulatedNode) { n.announced[number] = max(n.announced[number], watermark) })
			}
		}
	}
	for !t.isWriterDead[number] && !t.callControl(func() {
		if t.sealEpoch(number, watermark); t.currentEpochs[camera] == number && !t.isEnding {
			t.startWriter(camera)
		}
	}) {
		t.sleep()
	}
}

func (s *simulation) startWriter(camera int) {
	number := s.openEpoch(camera)
	s.startTask(nil, func(t *task) { t.runWriter(camera, number) })
}

func (s *simulation) createSegment(id EpochID, sequence uint64, end clock.Time) (index int) {
	body := make([]byte, 16+s.random.IntN(16))
	for position := range body {
		body[position] = byte(s.random.Uint32())
	}
	s.segments = append(s.segments, &trackedSegment{body: body, claimStep: s.step, Entry: Entry{
		StoredSize: uint32(len(body)), StoredChecksum: segment.ComputeChecksum(body), Header: segment.Header{
			Camera: id.Camera, Epoch: id.Epoch, Sequence: sequence, Watermark: sequence - 1, Start: end.Add(-time.Second), End: end,
		},
	}})
	s.segmentIndexes[id.Epoch] = append(s.segmentIndexes[id.Epoch], len(s.segments)-1)
	return len(s.segments) - 1
}

// writeSegment tries the members in order until two failure domains have confirmed. After a second without that, a
// successor takes over.
func (t *task) writeSegment(epoch *simulatedEpoch, index int) (isAcknowledged bool) {
	var holders []int
	for _, member := range slices.Concat(epoch.nodeset, epoch.nodeset) {
		var isStored, isFenced bool
		if slices.Contains(holders, member) || !t.callNode(member, func(n *simulatedNode) {
			body := t.segments[index].body
			isFenced = n.isFenced[epoch.Epoch] && !t.has(fenceIgnored)
			if isStored = !isFenced && n.takeSpace(len(body)); isStored && member == epoch.encoder {
				n.journal[index] = body
			} else if isStored {
				n.data[index] = body
			}
		}) {
			continue
		} else if isFenced || t.isWriterDead[epoch.Epoch] {
			return false
		} else if isStored {
			holders = append(holders, member)
		}
		if t.isProtected(holders, 2) {
			t.segments[index].acknowledgedStep, t.oracle.isDue = t.step, true
			t.counts["acknowledged segments"]++
			return true
		}
	}
	t.sleep()
	if camera := slices.Index(t.currentEpochs[:], epoch.Epoch); camera >= 0 {
		t.takeOver(camera, true)
	}
	return false
}

// takeOver starts a successor, which seals the previous epoch once it can prove where that ends.
func (s *simulation) takeOver(camera int, killsWriter bool) {
	number := s.currentEpochs[camera]
	if s.isWriterDead[number] = killsWriter; s.isEnding {
		s.currentEpochs[camera] = 1 << 30
	} else {
		s.startWriter(camera)
	}
	s.startTask(nil, func(t *task) {
		for !t.control.epochs[number].isSealed && !t.trySeal(number) {
			t.sleep()
		}
	})
}

// trySeal fences the members. The seal has the highest watermark and each following segment that a member holds.
func (t *task) trySeal(number uint32) bool {
	epoch, answers, hasEveryAnswer := t.control.epochs[number], []*inventory{}, true
	var unproved []int
	var lastSequence uint64
	for _, member := range epoch.nodeset {
		var answer *inventory
		var isComplete bool
		if t.callNode(member, func(n *simulatedNode) {
			n.isFenced[number], answer, isComplete = true, t.buildInventory(n), n.lostStep < epoch.openedStep
		}) {
			answers, lastSequence = append(answers, answer), max(lastSequence, answer.watermarks[number])
		} else {
			isComplete, hasEveryAnswer = false, hasEveryAnswer && t.control.states[member] == stateRemoved
		}
		if !isComplete {
			unproved = append(unproved, member)
		}
	}
	for slices.ContainsFunc(answers, func(answer *inventory) bool {
		return answer.hasCopy(&Entry{Header: segment.Header{Camera: epoch.Camera, Epoch: number, Sequence: lastSequence + 1}}, true)
	}) {
		lastSequence++
	}
	return (hasEveryAnswer || !t.isProtected(unproved, 2)) && t.callControl(func() {
		t.sealEpoch(number, lastSequence)
		t.counts["takeovers"]++
	})
}

// runReclaimAudit commits the reclaim time that it chose at its start, unless held video before it depends on a stripe.
func (t *task) runReclaimAudit() {
	audited := t.control.clone()
	reclaimTime, answers := computeReclaimTime(audited.expiryTime), make([]*inventory, len(t.nodes))
	if reclaimTime <= audited.reclaimTime {
		return
	}
	for index := range t.nodes {
		var answer *inventory
		if t.callNode(index, func(n *simulatedNode) { answer = t.buildInventory(n) }) {
			answers[index] = answer
		}
	}
	for index, tracked := range t.segments {
		if tracked.End <= audited.reclaimTime || tracked.End > reclaimTime || !audited.isHeld(&tracked.Entry) || t.has(reclaimIgnoresHolds) {
			continue
		}
		epoch := t.control.epochs[tracked.Epoch]
		var holders []int
		mayExist := false
		for _, member := range epoch.nodeset {
			if answer := answers[member]; answer == nil {
				mayExist = mayExist || audited.states[member] != stateRemoved
			} else {
				isCoded, isInStripe := answer.isCoded[index]
				mayExist = mayExist || answer.hasCopy(&tracked.Entry, true) || isCoded || isInStripe && !t.has(reclaimIgnoresWithdrawnStripes)
				if !answer.IsLeaving && answer.hasCopy(&tracked.Entry, false) {
					holders = append(holders, member)
				}
			}
		}
		if mayExist && (!epoch.isSealed || tracked.Sequence <= epoch.lastSequence) &&
			!t.isProtected(holders, countRequiredCopies(!t.has(heldVideoHasTwoCopies), false)) {
			t.counts["reclaims delayed by holds"]++
			return
		}
	}
	t.callControl(func() {
		if t.has(reclaimTimeReadAfterAudit) {
			reclaimTime = computeReclaimTime(t.control.expiryTime)
		}
		t.control.reclaimTime = max(t.control.reclaimTime, reclaimTime)
	})
}

// computeReclaimTime returns the latest end of a window that may be deleted under expiryTime.
func computeReclaimTime(expiryTime clock.Time) clock.Time {
	return max(expiryTime, 0) / clock.Time(window) * clock.Time(window)
}

// countRequiredCopies returns how many whole copies of an acknowledged segment repair keeps.
func countRequiredCopies(isHeld, isCoded bool) int {
	switch {
	case isHeld:
		return cluster.HeldCopyCount
	case isCoded:
		return 1
	default:
		return cluster.WriteCopyCount
	}
}
