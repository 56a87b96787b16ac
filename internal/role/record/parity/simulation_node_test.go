package parity

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// This file is the I/O that a record node does around the package's decisions. A segment is named by its index in
// simulation.segments, from which a node takes only the header and the checksum that travel with it.

const unlimitedBytes = 1 << 40

type rowFile struct {
	manifest *Manifest
	body     []byte
	checksum uint32
	isSynced bool
}

type simulatedNode struct {
	index        int
	name, domain string
	// data and journal have the bodies by segment index.
	data, journal                map[int][]byte
	rows                         map[RowID]rowFile
	view                         view
	viewStep                     int
	spareBytes                   int64
	isFenced                     map[uint32]bool
	announced                    map[uint32]uint64
	isWithdrawn, isUnrecoverable map[StripeID]bool
	// lostStep is when the node last lost data. It proves no absence in an epoch that was open by then.
	lostStep                          int
	incarnation, downUntil, partition int
	roundTask                         *task
	// receivedStep is when the node last stored a repaired copy, which may need further ones.
	receivedStep  int
	nextRoundStep int
	isDead        bool
}

func (n *simulatedNode) eraseDisks() {
	n.data, n.journal, n.rows, n.isWithdrawn = map[int][]byte{}, map[int][]byte{}, map[RowID]rowFile{}, map[StripeID]bool{}
	n.view, n.viewStep, n.announced, n.isUnrecoverable = view{}, 0, map[uint32]uint64{}, map[StripeID]bool{}
}

func (n *simulatedNode) takeSpace(size int) bool {
	if n.spareBytes < int64(size) {
		return false
	}
	n.spareBytes -= int64(size)
	return true
}

func (n *simulatedNode) listRowIDs() []RowID {
	return slices.SortedFunc(maps.Keys(n.rows), func(a, b RowID) int {
		return cmp.Or(bytes.Compare(a.Stripe[:], b.Stripe[:]), cmp.Compare(a.Row, b.Row))
	})
}

func listIndexes(bodies map[int][]byte) []int { return slices.Sorted(maps.Keys(bodies)) }

// inventory is a node's answer to a round or a fence.
type inventory struct {
	Node
	// isCoded has the segments of the node's recoverable stripes. It is false for those of a withdrawn stripe.
	isCoded    map[int]bool
	watermarks map[uint32]uint64
}

func (s *simulation) buildInventory(n *simulatedNode) *inventory {
	answer := &inventory{isCoded: map[int]bool{}, watermarks: maps.Clone(n.announced), Node: Node{
		Presence: Answered, SpareBytes: n.spareBytes, Rows: map[RowID]bool{},
		IsLeaving: n.view.states != nil && n.view.states[n.index] != stateActive,
	}}
	listRuns := func(bodies map[int][]byte) map[EpochID][]segment.Run {
		runs := map[EpochID][]segment.Run{}
		for _, index := range listIndexes(bodies) {
			entry := &s.segments[index].Entry
			answer.watermarks[entry.Epoch] = max(answer.watermarks[entry.Epoch], entry.Watermark)
			if own := runs[entry.getEpochID()]; len(own) > 0 && own[len(own)-1].Last+1 == entry.Sequence {
				own[len(own)-1].Last++
			} else {
				runs[entry.getEpochID()] = append(own, entry.Run())
			}
		}
		return runs
	}
	answer.Data, answer.Journal = listRuns(n.data), listRuns(n.journal)
	for id, file := range n.rows {
		answer.Rows[id] = true
		for _, column := range file.manifest.Entries {
			for position := 0; position < len(column) && !n.isUnrecoverable[id.Stripe]; position++ {
				index := s.findSegment(&column[position])
				answer.isCoded[index] = answer.isCoded[index] || !n.isWithdrawn[id.Stripe]
			}
		}
		for _, epoch := range file.manifest.ListEpochs() {
			if last, _ := file.manifest.GetLastSequence(epoch); !s.has(tailOmitsCodedSegments) {
				answer.watermarks[epoch.Epoch] = max(answer.watermarks[epoch.Epoch], last)
			}
		}
	}
	return answer
}

func (i *inventory) hasCopy(entry *Entry, countsJournal bool) bool {
	return containsSequence(i.Data[entry.getEpochID()], entry.Sequence) ||
		countsJournal && containsSequence(i.Journal[entry.getEpochID()], entry.Sequence)
}

// readCopy returns a verified body or nil. A corrupt copy leaves the index.
func (s *simulation) readCopy(n *simulatedNode, index int) []byte {
	for _, bodies := range []map[int][]byte{n.data, n.journal} {
		if body, found := bodies[index]; found && s.segments[index].MatchesBody(body) {
			return body
		} else if found {
			delete(bodies, index)
			n.lostStep, s.announcedStep = s.step, s.step
		}
	}
	return nil
}

func (s *simulation) readRow(n *simulatedNode, id RowID) []byte {
	file, found := n.rows[id]
	if found && segment.ComputeChecksum(file.body) != file.checksum {
		delete(n.rows, id)
		n.lostStep, s.announcedStep = s.step, s.step
		return nil
	}
	return file.body
}

// storeRow passes the manifest through its stored form.
func (s *simulation) storeRow(n *simulatedNode, manifest *Manifest, row int, body []byte) bool {
	parsed, err := ParseManifest(manifest.Encode(), manifest.ID)
	if err != nil {
		s.fail("%v", err)
	} else if n.takeSpace(len(body)) {
		n.rows[RowID{manifest.ID, row}] = rowFile{parsed, body, segment.ComputeChecksum(body), !s.has(rowConfirmedBeforeFsync)}
		return true
	}
	s.counts["writes refused by a full disk"]++
	return false
}

// round is one comparison of inventories.
type round struct {
	*task
	Survey
	view        view
	inventories []*inventory // by node; nil without an answer
	isPending   bool
}

func (t *task) startRound() *round {
	r, self := &round{task: t, inventories: make([]*inventory, len(t.nodes))}, t.node
	r.IsViewCurrent = t.callControl(func() {
		if t.step > self.viewStep {
			self.view, self.viewStep = t.control.clone(), t.step
		}
	})
	r.view, r.Required, r.Epochs = self.view, self.view.required, map[EpochID]Epoch{}
	if t.has(machinesOnlyWithoutDeclaration) {
		r.Required = ToleratesMachines
	}
	for _, index := range t.random.Perm(len(r.view.states)) {
		if r.view.states[index] != stateRemoved {
			t.callNode(index, func(peer *simulatedNode) { r.inventories[index] = t.buildInventory(peer) })
		}
	}
	hasDelayElapsed := t.random.IntN(3) == 0
	for index, state := range r.view.states {
		node := &Node{Presence: Lost}
		if answer := r.inventories[index]; answer != nil {
			node = &answer.Node
		} else if state == stateRemoved {
			node.Presence = Dead
		} else if !hasDelayElapsed {
			node.Presence, r.isPending = Awaited, true
		}
		peer := t.nodes[index]
		node.Name, node.Machine, node.Domain = peer.name, peer.name, peer.domain
		if node.IsLeaving = node.IsLeaving || state != stateActive; t.has(noDomainLimit) {
			node.Domain = peer.name
		}
		r.Nodes = append(r.Nodes, node)
	}
	for _, stored := range r.view.epochs {
		epoch := Epoch{Acknowledged: stored.lastSequence}
		for _, member := range r.listMemberIndexes(stored.Epoch) {
			epoch.Nodeset = append(epoch.Nodeset, t.nodes[member].name)
			if answer := r.inventories[member]; answer != nil && !stored.isSealed {
				epoch.Acknowledged = max(epoch.Acknowledged, answer.watermarks[stored.Epoch])
			}
		}
		r.Epochs[stored.EpochID] = epoch
	}
	return r
}

func (r *round) listMemberIndexes(epoch uint32) []int {
	if r.has(destinationOutsideNodeset) {
		return r.allNodes
	} else if int(epoch) >= len(r.view.epochs) {
		return nil
	}
	return r.view.epochs[epoch].nodeset
}

// joinNodeset makes destination a member. An open epoch has a fixed nodeset, so control asks its writer to seal it.
func (r *round) joinNodeset(epoch uint32, destination int) (isMember bool) {
	return slices.Contains(r.listMemberIndexes(epoch), destination) || r.callControl(func() {
		stored := &r.control.epochs[epoch]
		stored.isOutdated, isMember = true, stored.isSealed && r.control.states[destination] == stateActive
		if isMember && !slices.Contains(stored.nodeset, destination) {
			stored.nodeset = append(slices.Clip(stored.nodeset), destination)
		}
	}) && isMember
}

func (r *round) sendCopy(index int, body []byte, destination int) {
	if body != nil && r.joinNodeset(r.segments[index].Epoch, destination) {
		r.callNode(destination, func(peer *simulatedNode) {
			if peer.takeSpace(len(body)) {
				if peer.data[index] = body; !r.has(receiverKeepsCleanReport) {
					peer.receivedStep = r.step
				}
			}
		})
	}
}

// fetchBody reads a whole copy from any member that has listed one.
func (r *round) fetchBody(entry *Entry) (body []byte) {
	for _, member := range r.listMemberIndexes(entry.Epoch) {
		if answer := r.inventories[member]; body == nil && answer != nil && answer.hasCopy(entry, true) {
			r.callNode(member, func(peer *simulatedNode) { body = r.readCopy(peer, r.findSegment(entry)) })
		}
	}
	return body
}

// newSource reads each body and row at most once.
func (r *round) newSource(manifest *Manifest) func(Range) Source {
	bodies, rows := map[*Entry][]byte{}, map[int][]byte{}
	return func(selected Range) Source {
		return Source{
			GetBody: func(entry *Entry) []byte {
				if _, isRead := bodies[entry]; !isRead {
					bodies[entry] = r.fetchBody(entry)
				}
				return bodies[entry]
			},
			GetRow: func(row int) []byte {
				for index, answer := range r.inventories {
					if id := (RowID{manifest.ID, row}); rows[row] == nil && answer != nil && answer.Rows[id] {
						r.callNode(index, func(peer *simulatedNode) { rows[row] = r.readRow(peer, id) })
					}
				}
				if rows[row] == nil {
					return nil
				}
				return rows[row][selected.Offset:][:selected.Size]
			},
		}
	}
}

// readSegment returns a whole copy, or else rebuilds the segment.
func (r *round) readSegment(manifest *Manifest, getSource func(Range) Source, id EpochID, sequence uint64) []byte {
	column, selected, _ := manifest.Locate(id, sequence)
	body := getSource(selected).GetBody(&manifest.ListEntries(column, selected)[0])
	if body == nil {
		if body, _ = manifest.RebuildSegment(id, sequence, getSource(selected)); body != nil {
			r.counts["rebuilt segments"]++
		}
	}
	return body
}

func (r *round) runTransfers(manifest *Manifest, transfers []Transfer) {
	getSource := r.newSource(manifest)
	for _, transfer := range transfers {
		destination := slices.IndexFunc(r.nodes, func(n *simulatedNode) bool { return n.name == transfer.Destination })
		if span := transfer.Span; !transfer.IsRow() {
			for sequence := span.First; sequence <= span.Last; sequence++ {
				r.sendCopy(r.segmentIndexes[span.Epoch][sequence-1], r.readSegment(manifest, getSource, span.EpochID, sequence), destination)
			}
			continue
		}
		whole := Range{Size: manifest.RowBytes}
		body := getSource(whole).GetRow(transfer.Row)
		if body == nil {
			body, _ = manifest.RebuildRow(transfer.Row, whole, getSource(whole))
		}
		isMember := body != nil
		for _, id := range manifest.ListEpochs() {
			isMember = body != nil && r.joinNodeset(id.Epoch, destination) && isMember
		}
		if isMember && r.callNode(destination, func(peer *simulatedNode) { r.storeRow(peer, manifest, transfer.Row, body) }) {
			r.counts["moved or rebuilt rows"]++
		}
	}
}

func (r *round) dropJournalCopies(manifest *Manifest) {
	if (r.has(overlappingRounds) || r.has(slowDrop)) && !r.isEnding && r.node.journal[r.findSegment(&manifest.Entries[0][0])] != nil {
		r.wakeStep = r.step + r.random.IntN(8*stepsPerSecond)
	}
	r.yield()
	for _, column := range manifest.Entries {
		for position := range column {
			if index := r.findSegment(&column[position]); r.node.journal[index] != nil {
				delete(r.node.journal, index)
				r.oracle.recordDrop(index, r.view.required, r.startStep)
			}
		}
	}
}

// runRepairRound lists the local rows before it asks the nodes.
func (t *task) runRepairRound() {
	self, rowIDs := t.node, t.node.listRowIDs()
	if self.roundTask != nil && self.roundTask.incarnation == self.incarnation && !t.has(overlappingRounds) {
		return
	}
	self.roundTask = t
	defer func() {
		if self.roundTask == t {
			self.roundTask = nil
		}
	}()
	r, tolerances := t.startRound(), map[*Manifest]Tolerance{}
	r.reclaimSpace()
	for _, id := range rowIDs {
		manifest := self.rows[id].manifest
		if manifest == nil || manifest.WindowEnd <= r.view.reclaimTime {
			continue
		}
		result := r.Assess(&manifest.Stripe)
		tolerances[manifest], r.isPending = result.Tolerance, r.isPending || result.IsPending
		self.isUnrecoverable[id.Stripe] = result.IsUnrecoverable && !t.has(unrecoverableStripeDelaysReclaim)
		if !result.ExcusesSecondCopy && !self.isWithdrawn[id.Stripe] && !t.has(noWithdrawal) {
			if t.counts["withdrawn stripes"]++; !t.has(withdrawalNotAnnounced) {
				t.announcedStep = t.step
			}
			self.isWithdrawn[id.Stripe] = true
		} else if result.ExcusesSecondCopy && result.Tolerance != Degraded {
			delete(self.isWithdrawn, id.Stripe)
		}
		if result.AllowsDrop {
			r.dropJournalCopies(manifest)
		} else if result.Repairer == self.name {
			r.runTransfers(manifest, result.Transfers)
		}
	}
	r.repairCopies()
	if r.IsViewCurrent && !r.isPending {
		t.callControl(func() { t.receiveCleanReport(self.index, report{t.startStep, tolerances}) })
	}
}

// repairCopies is the repair of whole copies.
func (r *round) repairCopies() {
	for _, index := range slices.Concat(listIndexes(r.node.data), listIndexes(r.node.journal)) {
		entry := &r.segments[index].Entry
		isHeld := r.view.isHeld(entry)
		if !isHeld && entry.End <= r.view.expiryTime {
			continue
		} else if entry.Sequence > r.Epochs[entry.getEpochID()].Acknowledged {
			r.isPending = r.isPending || int(entry.Epoch) >= len(r.view.epochs) || !r.view.epochs[entry.Epoch].isSealed
			continue
		}
		var holders []int
		isCoded := false
		for _, member := range r.listMemberIndexes(entry.Epoch) {
			if answer := r.inventories[member]; answer != nil && !answer.IsLeaving {
				if isCoded = isCoded || answer.isCoded[index]; answer.hasCopy(entry, !isHeld) {
					holders = append(holders, member)
				}
			}
		}
		requiredCount := countRequiredCopies(isHeld && !r.has(heldVideoHasTwoCopies), isCoded && !isHeld)
		if requiredCount == 1 || r.isProtected(holders, requiredCount) {
			continue // A holder of a row repairs coded video.
		}
		if r.isPending = true; len(holders) > 0 && holders[0] != r.node.index {
			continue
		}
		for _, destination := range slices.Concat(r.listMemberIndexes(entry.Epoch), r.allNodes) {
			if answer := r.inventories[destination]; answer != nil && !answer.IsLeaving && !slices.Contains(holders, destination) &&
				answer.SpareBytes >= int64(entry.StoredSize) && (len(holders) == 0 || r.isProtected(append(holders, destination), 2)) {
				r.sendCopy(index, r.readCopy(r.node, index), destination)
				break
			}
		}
	}
}

// reclaimSpace deletes by the node's own view, which may be old.
func (r *round) reclaimSpace() {
	self, deletionTime := r.node, r.view.reclaimTime
	if r.has(expiryBySegment) {
		deletionTime = r.view.expiryTime
	}
	for _, bodies := range []map[int][]byte{self.data, self.journal} {
		maps.DeleteFunc(bodies, func(index int, _ []byte) bool {
			isDeleted := r.segments[index].End <= deletionTime && !r.view.isHeld(&r.segments[index].Entry)
			r.oracle.isDue = r.oracle.isDue || isDeleted
			return isDeleted
		})
	}
	maps.DeleteFunc(self.rows, func(_ RowID, file rowFile) bool {
		r.oracle.isDue = r.oracle.isDue || file.manifest.WindowEnd <= r.view.reclaimTime
		return file.manifest.WindowEnd <= r.view.reclaimTime
	})
}

// runEncoder encodes the windows that have ended, and moves the journal copies of older ones to a data volume.
func (t *task) runEncoder() {
	self := t.node
	if len(self.journal) == 0 {
		return
	}
	r := t.startRound()
	var groups []Group
	journals, isCoded := map[Group][]Entry{}, t.buildInventory(self).isCoded
	for _, index := range listIndexes(self.journal) {
		entry := t.segments[index].Entry
		group := Group{WindowEnd: cluster.GetWindowEnd(entry.End, window), ColumnCount: t.columnCount}
		if t.has(stripeSpansWindows) {
			group.WindowEnd = t.now / clock.Time(window) * clock.Time(window)
		}
		if entry.End.Add(3*window) <= t.now {
			t.moveToData(index)
		} else if _, isInStripe := isCoded[index]; !isInStripe && group.WindowEnd <= t.now && int(entry.Epoch) < len(r.view.epochs) {
			group.RowHolders = [RowCount]string{self.name, t.nodes[r.view.epochs[entry.Epoch].secondParityNode].name}
			if journals[group] == nil {
				groups = append(groups, group)
			}
			journals[group] = append(journals[group], entry)
		}
	}
	for _, group := range groups {
		for _, manifest := range r.Pack(group, journals[group]) {
			r.storeStripe(manifest)
		}
	}
}

func (t *task) moveToData(index int) {
	self := t.node
	body := t.readCopy(self, index)
	if body != nil && !t.has(oldJournalCopyDeleted) && self.takeSpace(len(body)) {
		self.data[index] = body
	} else if body != nil && !t.has(oldJournalCopyDeleted) && !t.has(journalCopyDeletedOnFullDisk) {
		return
	}
	delete(self.journal, index)
	t.counts["journal copies moved to data"]++
	t.oracle.isDue = true
}

func (r *round) storeStripe(manifest *Manifest) {
	rows, err := manifest.computeRows(Range{Size: manifest.RowBytes}, func(entry *Entry) []byte {
		return r.node.journal[r.findSegment(entry)]
	})
	if err != nil {
		return // The scrubber removes the corrupt copy.
	}
	storedCount := 0
	for _, row := range r.random.Perm(RowCount) {
		holder := slices.IndexFunc(r.nodes, func(n *simulatedNode) bool { return n.name == manifest.FirstRowHolders[row] })
		isStored := false
		if r.callNode(holder, func(peer *simulatedNode) { isStored = r.storeRow(peer, manifest, row, rows[row]) }) && isStored {
			storedCount++
		}
	}
	if r.counts["stripes"]++; r.has(dropAfterBothRows) && storedCount == RowCount || r.has(dropAfterOneRow) && storedCount > 0 {
		r.dropJournalCopies(manifest)
	}
}
