package protocol_test

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

type segmentID struct {
	camera   string
	epoch    uint32
	sequence uint64
}

func getSegmentID(header segment.Header) segmentID {
	return segmentID{header.Camera, header.Epoch, header.Sequence}
}

// oracle knows what has happened, independently of the protocol's own state.
type oracle struct {
	violation error
	written   map[segmentID]segment.Header
	holders   map[segmentID][]string // every node that has ever stored the segment
	// promised lists the segments that a writer has acknowledged or a reader has seen.
	promised          []segment.Header
	acknowledgedUntil map[string]clock.Time
	maxLag            time.Duration
	// visibleSequence is the highest acknowledged or shown sequence, by camera and epoch.
	visibleSequence map[segmentID]uint64
	exactReadAt     time.Duration
	// allowsSingleCopy leaves only an actual loss to reveal a missing second copy.
	allowsSingleCopy bool
	// maxFailedDomainCount is the number of domains without which a seal may have to be decided.
	maxFailedDomainCount int
}

func (s *simulation) requireTrue(condition bool, format string, arguments ...any) {
	if !condition && s.violation == nil {
		s.violation = fmt.Errorf("at %s: %s", s.now, fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) recordCopy(header segment.Header, node string) {
	id := getSegmentID(header)
	previous, found := s.written[id]
	s.requireTrue(!found || previous == header, "segment %v has two contents", id)
	s.written[id] = header
	if !slices.Contains(s.holders[id], node) {
		s.holders[id] = append(s.holders[id], node)
	}
}

func (s *simulation) recordAcknowledgement(header segment.Header) {
	s.writeTrace("%v is acknowledged", getSegmentID(header))
	s.promised = append(s.promised, header)
	s.checkAcknowledgedDomains(header)
	key := segmentID{camera: header.Camera, epoch: header.Epoch}
	s.visibleSequence[key] = max(s.visibleSequence[key], header.Sequence)
	s.acknowledgedUntil[header.Camera] = max(s.acknowledgedUntil[header.Camera], header.End)
	s.maxLag = max(s.maxLag, s.GetClusterTime().Sub(header.End))
}

// readRandomEpoch lists a random interval, bounded by a seal or by a query with or without the owner.
func (p *process) readRandomEpoch() {
	camera := p.cameras[drawItem(p.simulation, p.cameraIDs)]
	if len(camera.Epochs) == 0 {
		return
	}
	epoch := drawItem(p.simulation, camera.Epochs[max(len(camera.Epochs)-3, 0):])
	p.checkFenceQuery(camera, epoch)
	if epoch.Seal != nil {
		p.checkListing(camera.ID, epoch, protocol.GetSealWatermark(*epoch.Seal))
		epoch = camera.Epochs[len(camera.Epochs)-1]
	}
	// The second query stands for another gateway, which must show what the first one did.
	p.checkBound(camera.ID, epoch.Number, func(bound protocol.Watermark) {
		p.checkListing(camera.ID, epoch, bound)
		p.checkBound(camera.ID, epoch.Number, func(protocol.Watermark) {})
	})
}

// checkFenceQuery acts as a reader whose view ends at epoch. After a later epoch has acknowledged a
// segment, neither query may confirm that view.
func (p *process) checkFenceQuery(camera cluster.Camera, epoch cluster.Epoch) {
	hasSuccessor := slices.ContainsFunc(camera.Epochs, func(later cluster.Epoch) bool {
		return later.Number > epoch.Number && !later.Import &&
			p.visibleSequence[segmentID{camera: camera.ID, epoch: later.Number}] > 0
	})
	if !hasSuccessor || p.mutation != "" {
		return
	}
	requireUnconfirmed := func(nodes []string, addResponse func(string, protocol.Response) protocol.Verdict) {
		for _, node := range nodes {
			p.Call(node, protocol.Request{Kind: protocol.KindGetFence, Camera: camera.ID, Epoch: epoch.Number},
				func(response protocol.Response) {
					p.requireTrue(addResponse(node, response) != protocol.ViewConfirmed,
						"stale: %v confirm epoch %d as the last of %s",
						nodes, epoch.Number, camera.ID)
				})
		}
	}
	var names []string
	var records []cluster.Node
	for _, record := range p.records {
		names, records = append(names, record.name), append(records, cluster.Node{Name: record.name, Machine: record.name})
	}
	requireUnconfirmed(names, protocol.NewSuccessorQuery(records, epoch.Number, false).AddResponse)
	p.Call(epoch.Owner, protocol.Request{Kind: protocol.KindGetWatermark, Camera: camera.ID, Epoch: epoch.Number},
		func(response protocol.Response) {
			if response.Status == protocol.StatusOK {
				requireUnconfirmed(epoch.Nodeset, protocol.NewFenceQuery(epoch).AddResponse)
			}
		})
}

// checkBound verifies read-after-acknowledge for an unsealed epoch: an exact bound includes every
// segment that was acknowledged or shown before the query.
func (p *process) checkBound(cameraID string, number uint32, done func(protocol.Watermark)) {
	camera := p.cameras[cameraID]
	epoch, _ := camera.GetEpoch(number)
	if epoch.Seal != nil {
		return
	}
	key := segmentID{camera: cameraID, epoch: number}
	expected := p.visibleSequence[key]
	query := protocol.NewBoundQuery(cameraID, epoch, len(epoch.Nodeset), protocol.Watermark{})
	finishQuery := func() {
		bound, isExact := query.GetBound()
		p.requireTrue(!isExact || bound.Sequence >= expected, "stale: a read of %s epoch %d ends at sequence %d, before %d",
			cameraID, number, bound.Sequence, expected)
		p.visibleSequence[key] = max(p.visibleSequence[key], bound.Sequence)
		if bound.Sequence > 0 {
			p.promised = append(p.promised, p.written[segmentID{cameraID, number, bound.Sequence}])
		}
		if isExact {
			p.exactReadAt = p.now
		}
		done(bound)
	}
	queryMembers := func(ownerResponse protocol.Response) {
		query.AddOwnerResponse(ownerResponse)
		p.queryTails(epoch, query, func() { p.queryTails(epoch, query, finishQuery) })
	}
	if p.drawBool(0.5) {
		p.Call(epoch.Owner, protocol.Request{Kind: protocol.KindGetWatermark, Camera: cameraID, Epoch: number}, queryMembers)
	} else {
		queryMembers(protocol.Response{})
	}
}

// queryTails runs one round of query, which often omits a member, until the bound is exact.
func (p *process) queryTails(epoch cluster.Epoch, query *protocol.BoundQuery, done func()) {
	if _, isExact := query.GetBound(); isExact {
		done()
		return
	}
	members := slices.Clone(epoch.Nodeset)
	if index := p.random.IntN(2 * len(members)); index < len(members) {
		members = slices.Delete(members, index, index+1)
	}
	pendingCount, request := len(members), query.BuildTailRequest()
	for _, node := range members {
		p.Call(node, request, func(response protocol.Response) {
			if pendingCount == 0 {
				return
			}
			if p.mutation == withoutWriteBack {
				response.Committed = request.Watermark
			}
			pendingCount--
			query.AddTail(node, response)
			if _, isExact := query.GetBound(); isExact || pendingCount == 0 {
				pendingCount = 0
				done()
			}
		})
	}
}

// checkListing verifies, after each answer, that every segment is listed or reported as missing.
func (p *process) checkListing(camera string, epoch cluster.Epoch, bound protocol.Watermark) {
	start := bound.End.Add(-p.drawDuration(3 * time.Second))
	interval := clock.Interval{Start: start, End: start.Add(p.drawDuration(5*time.Second) + 1)}
	request := protocol.Request{
		Kind: protocol.KindList, Camera: camera, Epoch: epoch.Number, Interval: interval, Limit: 100,
		RunLimit: 1 + p.random.IntN(8),
	}
	listing := protocol.NewListing(request, epoch, bound, len(epoch.Nodeset))
	for _, node := range epoch.Nodeset {
		p.Call(node, request, func(response protocol.Response) {
			listing.AddResponse(node, response)
			listed, missing, runs := listing.ListSegments(), listing.ListMissing(), listing.ListRuns()
			interval.End = listing.GetEnd()
			for sequence := uint64(1); sequence <= bound.Sequence; sequence++ {
				header := p.written[segmentID{camera, epoch.Number, sequence}]
				if !header.Interval().Overlaps(interval) {
					continue
				}
				isListed := len(listed) > 0 && listed[0].Header == header
				isInRun := slices.ContainsFunc(runs, func(run segment.Run) bool {
					return run.Interval().Overlaps(header.Interval())
				})
				isMissing := slices.ContainsFunc(missing, func(r protocol.MissingRange) bool {
					return r.Overlaps(header.Interval())
				})
				p.requireTrue(isListed == isInRun && isListed != isMissing, "%v: listed %t, in a run %t, missing %t",
					getSegmentID(header), isListed, isInRun, isMissing)
				if isListed {
					p.promised, listed = append(p.promised, header), listed[1:]
				}
			}
			p.requireTrue(len(listed) == 0, "a listing of %s epoch %d has %d unexpected segments", camera, epoch.Number,
				len(listed))
			for _, r := range missing {
				p.requireTrue(r.Cause == cluster.CauseUnavailable, "lost: a listing of %s epoch %d reports %s", camera,
					epoch.Number, r.Cause)
			}
		})
	}
}

// checkFinalState verifies durability, order and progress once all faults have ended.
func (s *simulation) checkFinalState() {
	visible := map[segment.Header]bool{}
	for _, id := range s.cameraIDs {
		s.checkLog(s.cameras[id], visible)
	}
	for _, header := range s.promised {
		s.requireTrue(visible[header], "lost: %v was acknowledged or read and is not in the log", getSegmentID(header))
	}
	for _, id := range s.cameraIDs {
		lag := s.GetClusterTime().Sub(s.acknowledgedUntil[id])
		s.requireTrue(lag < time.Second, "%s has had no acknowledgement for %s", id, lag)
	}
	s.requireTrue(s.now-s.exactReadAt < 2*time.Second, "no read has been exact since %s", s.exactReadAt)
}

func (s *simulation) checkLog(camera cluster.Camera, visible map[segment.Header]bool) {
	var previousEnd clock.Time
	for _, epoch := range camera.Epochs {
		var bound protocol.Watermark
		if epoch.Seal != nil {
			bound = protocol.GetSealWatermark(*epoch.Seal)
			s.requireTrue(epoch.Seal.ExtendableUntil == 0, "the seal of %s epoch %d stays provisional", camera.ID, epoch.Number)
		} else {
			s.requireTrue(epoch.Number == camera.LastEpoch, "%s epoch %d stays unsealed", camera.ID, epoch.Number)
			s.processes[epoch.Owner].handleRequest(protocol.Request{Camera: camera.ID, Epoch: epoch.Number},
				func(response protocol.Response) { bound = response.Committed })
		}
		for sequence := uint64(1); sequence <= bound.Sequence; sequence++ {
			id := segmentID{camera.ID, epoch.Number, sequence}
			header := s.written[id]
			s.requireTrue(s.isReadable(header), "lost: no node holds %v", id)
			s.requireTrue(len(s.holders[id]) >= cluster.WriteCopyCount || s.allowsSingleCopy, "%v never had two copies", id)
			s.requireTrue(header.Start >= previousEnd, "%v overlaps the previous segment", id)
			s.requireTrue(sequence < bound.Sequence || header.End == bound.End, "the bound of %v ends at %s", id, bound.End)
			visible[header], previousEnd = true, header.End
		}
	}
}

func (s *simulation) isReadable(header segment.Header) bool {
	return slices.ContainsFunc(s.records, func(record *recordNode) bool {
		stored, err := record.Read(context.Background(), header.Camera, header.Epoch, header.Sequence)
		defer stored.Body.Release()
		return err == nil && stored.Header == header && new(segment.Cipher).Verify(stored) == nil
	})
}
