package protocol_test

import (
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/videologtest"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

const maxFaultDuration = 4 * time.Second

// mutation removes one safety mechanism, to show that the simulation notices.
type mutation string

const (
	withoutFsync          mutation = "fsync"
	withoutFence          mutation = "fence"
	withoutSecondCopy     mutation = "second copy"
	withoutRelearning     mutation = "relearning of fences"
	withoutReconciliation mutation = "reconciliation"
	withoutPublication    mutation = "publication"
	withoutWriteBack      mutation = "write-back"
	withoutEpochToken     mutation = "epoch token"
	withoutDrain          mutation = "drain before a yield"
	withoutWriteDomains   mutation = "two domains for a write"
)

func (m mutation) changeRequest(request *protocol.Request) {
	if m == withoutFence && request.Kind == protocol.KindFence {
		request.Kind = protocol.KindGetTail
	}
	if m == withoutPublication && request.Kind == protocol.KindAnnounce {
		request.Watermark = protocol.Watermark{}
	}
	request.Unfenced = request.Unfenced || m == withoutRelearning
}

// faults can overlap freely. Only the loss of synced data is limited, to one node of a run.
var faults = []func(s *simulation, duration time.Duration){
	func(s *simulation, duration time.Duration) { drawItem(s, s.records).crashFor(duration) },
	func(s *simulation, duration time.Duration) { s.records[0].crashFor(duration / 20) },
	func(s *simulation, duration time.Duration) { s.crashCapture(drawItem(s, s.captures), duration) },
	(*simulation).crashMachine,
	(*simulation).crashCluster,
	(*simulation).pauseProcess,
	(*simulation).partitionProcess,
	(*simulation).slowDownDisk,
	(*simulation).stopControl,
	(*simulation).isolateOwner,
	(*simulation).splitNodeset,
	func(s *simulation, duration time.Duration) { s.restartBehindPausedOwner(duration, 0.3, 0.8) },
	func(s *simulation, _ time.Duration) { s.restartBehindPausedOwner(maxFaultDuration, 1, 1) },
	func(s *simulation, _ time.Duration) { s.assignOwner(drawItem(s, s.cameraIDs), drawItem(s, s.captures)) },
	func(s *simulation, _ time.Duration) { s.markOutdated(drawItem(s, s.cameraIDs)) },
	func(s *simulation, _ time.Duration) {
		capture := drawItem(s, s.captures)
		capture.scheduleAction(0, func() { capture.closeFeed(drawItem(s, s.cameraIDs)) })
	},
}

func (s *simulation) assignOwner(id string, owner *captureNode) {
	s.writeTrace("%s is assigned to %s", id, owner.name)
	camera := s.cameras[id]
	camera.Owner = owner.name
	if s.faultRates != (faultRates{}) && s.drawBool(0.5) { // Control opens the epoch with the move.
		epoch := owner.drawEpoch()
		epoch.RequestID = owner.epochToken
		camera, _ = videologtest.AppendEpoch(camera, epoch)
	}
	s.cameras[id] = camera
}

func (s *simulation) markOutdated(id string) {
	s.cameras[id] = videologtest.UpdateEpoch(s.cameras[id], s.cameras[id].LastEpoch,
		func(epoch *cluster.Epoch) { epoch.Outdated = true })
}

func (s *simulation) crashCapture(capture *captureNode, downtime time.Duration) {
	capture.crashFor(downtime)
	for _, id := range s.cameraIDs {
		if s.cameras[id].Owner == capture.name {
			s.assignOwner(id, drawItem(s, s.captures))
		}
	}
}

// crashMachine crashes a capture node and a record node together.
func (s *simulation) crashMachine(downtime time.Duration) {
	s.crashCapture(drawItem(s, s.captures), downtime)
	drawItem(s, s.records).crashFor(downtime)
}

func (s *simulation) crashCluster(maxDowntime time.Duration) {
	drawItem(s, s.records).crashFor(maxDowntime)
	for _, record := range s.records {
		record.crashFor(s.drawDuration(300 * time.Millisecond))
	}
	for _, capture := range s.captures {
		capture.crashFor(s.drawDuration(300 * time.Millisecond))
	}
}

func (s *simulation) listProcesses() []*process {
	processes := []*process{s.processes[controlName]}
	for _, record := range s.records {
		processes = append(processes, record.process)
	}
	for _, capture := range s.captures {
		processes = append(processes, capture.process)
	}
	return processes
}

func (s *simulation) pauseProcess(duration time.Duration) {
	target := drawItem(s, s.listProcesses())
	s.writeTrace("%s pauses for %s", target.name, duration)
	target.pausedUntil = s.now + duration
}

// partitionProcess blocks a random subset of one node's paths, each direction separately.
func (s *simulation) partitionProcess(duration time.Duration) {
	target, share := drawItem(s, s.listProcesses()), s.random.Float64()
	for _, peer := range s.listProcesses() {
		for _, path := range [][2]string{{target.name, peer.name}, {peer.name, target.name}} {
			if s.drawBool(share) {
				s.blockPath(path[0], path[1], duration)
			}
		}
	}
}

func (s *simulation) blockPath(source, destination string, duration time.Duration) {
	s.writeTrace("%s cannot reach %s for %s", source, destination, duration)
	s.blockedUntil[[2]string{source, destination}] = s.now + duration
}

// isolateOwner replaces an owner that keeps writing and does not hear of it.
func (s *simulation) isolateOwner(duration time.Duration) {
	id := drawItem(s, s.cameraIDs)
	owner := s.processes[s.cameras[id].Owner]
	s.blockPath(controlName, owner.name, maxFaultDuration)
	if s.drawBool(0.5) {
		owner.pausedUntil = s.now + duration/2
	}
	s.assignOwner(id, drawItem(s, s.captures))
}

func (s *simulation) slowDownDisk(duration time.Duration) {
	record := drawItem(s, s.records)
	record.syncLatency = normalSyncLatency + s.drawDuration(time.Second)
	s.scheduleEvent(duration, func() { record.syncLatency = normalSyncLatency })
}

func (s *simulation) stopControl(downtime time.Duration) {
	if control := s.processes[controlName]; !control.hasCrashed {
		s.writeTrace("control stops")
		control.hasCrashed = true
		s.scheduleEvent(downtime, func() { s.startProcess(controlName) })
	}
}

// restartBehindPausedOwner makes record nodes forget their fences before a replaced owner resumes.
// The probabilities are those of each node to lose its path to control, and to restart.
func (s *simulation) restartBehindPausedOwner(duration time.Duration, blockProbability, restartProbability float64) {
	id := drawItem(s, s.cameraIDs)
	owner := s.processes[s.cameras[id].Owner]
	s.blockPath(controlName, owner.name, maxFaultDuration)
	owner.pausedUntil = s.now + duration/2
	s.assignOwner(id, drawItem(s, s.captures))
	for _, record := range s.records {
		if s.drawBool(blockProbability) {
			s.blockPath(record.name, controlName, duration)
		}
		if s.drawBool(restartProbability) {
			s.scheduleEvent(duration/3, func() { record.crashFor(s.drawDuration(100 * time.Millisecond)) })
		}
	}
}

// splitNodeset leaves a replaced owner two record nodes: one that its successor cannot reach, and
// one that restarts after the takeover and cannot reach control.
func (s *simulation) splitNodeset(duration time.Duration) {
	id, successor := drawItem(s, s.cameraIDs), drawItem(s, s.captures)
	owner := s.cameras[id].Owner
	s.blockPath(controlName, owner, maxFaultDuration)
	s.assignOwner(id, successor)
	for rank, index := range s.random.Perm(len(s.records)) {
		switch record := s.records[index]; rank {
		case 0:
			s.blockPath(successor.name, record.name, maxFaultDuration)
		case 1:
			s.blockPath(record.name, controlName, maxFaultDuration)
			s.blockPath(owner, record.name, duration/3)
			s.scheduleEvent(duration/4, func() { record.crashFor(0) })
		default:
			s.blockPath(owner, record.name, maxFaultDuration)
		}
	}
}
