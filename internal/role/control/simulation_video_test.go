package control

import (
	"errors"
	"math"
	"slices"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/repair"
	"github.com/faircam/faircam/internal/role/record/volume"
)

const (
	// A segment and its batch header fill 8 KiB, so a disk of 1 MiB has volumes of 4 segments.
	simulatedSegmentBytes = 7900
	simulatedBitrateMbps  = 4096 * 8 / 60e6 // Admission doubles so low a rate for padding, to 8 KiB a minute.
	burstSegmentBytes     = simulatedSegmentBytes + 3*8192
	burstStepCount        = 40
	stepsPerEpoch         = 15
	repairedPerStep       = 12
)

var simulatedCameraIDs = []string{"a", "b"}

// simulatedWriterState is a capture node's state for one camera.
type simulatedWriterState struct {
	camera       *cluster.Camera // as of the last change that the writer made
	epoch        cluster.Epoch   // the open one, or zero
	lastSequence uint64
	// isBlocked means that a segment did not get two copies, so the epoch cannot continue.
	isBlocked bool
	end       clock.Time
	openedAt  int
}

func appendSegment(header segment.Header, write func(segment.Segment, func(error))) error {
	body, result := bufferpool.Get(int(header.Size)), make(chan error, 1)
	clear(body.Bytes)
	header.CRC32C = segment.ComputeChecksum(body.Bytes)
	write(segment.Segment{Header: header, Body: body}, func(err error) { result <- err })
	return <-result
}

// recoverWriters uploads the capture node's view after a restore, as its client does.
func (s *simulation) recoverWriters() {
	for _, w := range s.writers {
		s.leader.merger.recoverCamera(w.camera)
	}
	s.commit()
}

// renewEpoch seals the open epochs and opens the next with the product's placement.
func (s *simulation) renewEpoch(w *simulatedWriterState) {
	request := controlclient.Request{Caller: simulatedWriter, CallerRole: cluster.RoleCapture}
	for _, epoch := range s.etcd.cameras[w.camera.ID].Epochs { // A backup can have older epochs that are still open.
		if epoch.Seal == nil {
			request.CommitSeal = &controlclient.SealRequest{Camera: w.camera.ID, Epoch: epoch.Number}
			if segments := s.oracle.epochs[epochID{w.camera.ID, epoch.Number}]; len(segments) > 0 {
				last := segments[len(segments)-1]
				request.CommitSeal.Seal = cluster.Seal{LastSequence: last.Sequence, Start: segments[0].Start, End: last.End}
			}
			require.Nil(s.t, s.execute(request).Err)
		}
	}
	s.leader.store.cameras[w.camera.ID] = new(*s.leader.store.cameras[w.camera.ID])
	s.leader.store.cameras[w.camera.ID].Owner = simulatedWriter
	request.CommitSeal, request.OpenEpoch = nil, &controlclient.OpenEpochRequest{
		Camera: w.camera.ID, RequestID: s.random.Uint64(), Format: cluster.FormatEncrypted,
	}
	number := s.execute(request).EpochNumber
	w.camera = s.etcd.cameras[w.camera.ID]
	w.epoch, _ = w.camera.GetEpoch(number)
	w.lastSequence, w.isBlocked, w.openedAt = 0, false, s.step
}

func (s *simulation) renewEpochs() {
	for _, w := range s.writers {
		latest, _ := s.etcd.cameras[w.camera.ID].GetLatestEpoch()
		if w.epoch.Number == 0 || w.isBlocked || latest.Outdated || s.step-w.openedAt >= stepsPerEpoch {
			s.renewEpoch(w)
		}
	}
}

// recordSegment writes to the members in order until two have the segment. Like the product's writer, it repeats the
// refused writes only when the other members did not take it.
func (s *simulation) recordSegment(w *simulatedWriterState) {
	now := s.clusterClock.Now()
	if w.epoch.Number == 0 || w.isBlocked || now <= w.end {
		return
	}
	header := segment.Header{
		Camera: w.camera.ID, Epoch: w.epoch.Number, Sequence: w.lastSequence + 1, Watermark: w.lastSequence,
		Start: max(w.end, now.Add(-2*stepDuration)), End: now, Size: simulatedSegmentBytes,
	}
	if s.hasBitrateBurst && s.step > lastFaultStep && s.step <= lastFaultStep+burstStepCount {
		header.Size = burstSegmentBytes
	}
	header.FirstKeyframe = header.Start
	var holders, refusers []*simulatedNode
	for _, name := range w.epoch.Nodeset {
		if n := s.findNode(name); n.store != nil && len(holders) < 2 {
			if err := appendSegment(header, n.store.Append); err == nil {
				holders = append(holders, n)
			} else {
				require.ErrorIs(s.t, err, volume.ErrDiskFull)
				refusers = append(refusers, n)
			}
		}
	}
	hasTwoMembers := len(holders)+len(refusers) >= 2
	if len(holders) < 2 && len(refusers) > 0 {
		time.Sleep(time.Second)
		s.observeCopies(removedByExpiry)
		for _, n := range refusers {
			if len(holders) < 2 && appendSegment(header, n.store.Append) == nil {
				holders = append(holders, n)
			}
		}
		synctest.Wait()
		s.observeCopies(removedByEviction)
	}
	if w.isBlocked = len(holders) < 2; w.isBlocked {
		if hasTwoMembers && !slices.ContainsFunc(refusers, (*simulatedNode).lacksRecord) {
			s.reportViolation("recording_stopped", header)
		}
		return
	}
	w.lastSequence, w.end = header.Sequence, header.End
	s.addSegment(header, holders)
}

func (n *simulatedNode) lacksRecord() bool { return n.store.GetStoredRevision() == 0 }

// repairSegments runs one round of each node with the product's planner. A node that is down counts as lost at once.
func (s *simulation) repairSegments() {
	targets, budget := s.leader.space.listRepairTargets(), repairedPerStep
	for _, n := range s.nodes {
		if !n.isConnected() {
			continue
		}
		var jobs []repair.Job
		reserved := repair.NewTargets(slices.Clone(targets))
		for _, camera := range n.view.Cameras {
			for _, epoch := range camera.Epochs {
				if inventory := s.buildRepairInventory(n, camera, epoch); inventory != nil {
					jobs = append(jobs, repair.PlanEpoch(inventory, reserved).Jobs...)
				}
			}
		}
		repair.SortJobs(jobs)
		for index := 0; index < len(jobs) && budget > 0; index++ {
			budget -= s.runRepairJob(jobs[index])
		}
	}
}

func (s *simulation) buildRepairInventory(n *simulatedNode, camera *cluster.Camera,
	epoch cluster.Epoch) *repair.EpochInventory {
	local := n.store.GetInventory(camera.ID, epoch.Number)
	if len(local.Runs) == 0 {
		return nil
	}
	inventory := &repair.EpochInventory{
		Camera: camera.ID, Epoch: epoch, Self: n.name, LastSequence: local.Watermark,
		RetainedSpans: repair.RetainedSpans{FirstUnexpired: math.MaxInt64},
	}
	if epoch.Seal != nil {
		inventory.LastSequence = epoch.Seal.LastSequence
	}
	for _, name := range epoch.Nodeset {
		member := repair.Member{Node: s.etcd.nodes[name]}
		if other := s.findNode(name); other.isConnected() {
			disk := other.store.GetStatus()[0]
			member.Presence, member.Inventory = repair.Answered, repair.MemberInventory{
				Inventory: other.store.GetInventory(camera.ID, epoch.Number), State: member.Node.State, IsWritable: true,
				AvailableBytes: disk.AvailableBytes, CapacityBytes: disk.CapacityBytes,
			}
		}
		inventory.Members = append(inventory.Members, member)
	}
	for _, stored := range s.oracle.epochs[epochID{Camera: camera.ID, Epoch: epoch.Number}] {
		if stored.End > n.view.Settings.ExpiryTime {
			inventory.FirstUnexpired = min(inventory.FirstUnexpired, stored.Sequence)
		}
		if slices.ContainsFunc(camera.Holds, func(hold cluster.Hold) bool {
			return hold.Interval.Overlaps(stored.Interval())
		}) {
			inventory.HeldSpans = append(inventory.HeldSpans, repair.Span{First: stored.Sequence, End: stored.Sequence + 1})
		}
	}
	return inventory
}

func (s *simulation) runRepairJob(job repair.Job) (copiedCount int) {
	destination := s.findNode(job.Destination.Name)
	if epoch, _ := s.etcd.cameras[job.Camera].GetEpoch(job.Epoch); !slices.Contains(epoch.Nodeset, destination.name) {
		request := &controlclient.NodesetRequest{Camera: job.Camera, Epoch: job.Epoch, Member: destination.name}
		if s.execute(controlclient.Request{CallerRole: cluster.RoleRecord, ExtendNodeset: request}).Err != nil {
			return 0
		}
		s.updateNodes()
	}
	for _, stored := range s.oracle.epochs[epochID{Camera: job.Camera, Epoch: job.Epoch}] {
		if job.First <= stored.Sequence && stored.Sequence < job.End {
			err := appendSegment(stored.Header, destination.store.AppendRepaired)
			if errors.Is(err, volume.ErrDiskFull) {
				break
			}
			require.NoError(s.t, err)
			copiedCount++
		}
	}
	return copiedCount
}
